import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteException;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.net.Login;
import dev.rangefence.net.Security;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;

/** Writes rising numbers and reads them until its input ends. It takes SEEDS CA USER SECRET. */
final class Load {
  private static final int KEYS = 1000;

  private final AtomicLongArray acknowledged = new AtomicLongArray(KEYS);
  private final AtomicLong numbers = new AtomicLong();
  private final AtomicLong writes = new AtomicLong();
  private final AtomicLong reads = new AtomicLong();
  private final AtomicLong badReads = new AtomicLong();
  private volatile boolean ended;

  void main(String[] words) throws IOException, InterruptedException {
    Security security = Security.client(Path.of(words[1]), new Login(words[2], words[3]));
    try (var client = RangefenceClient.builder(words[0]).security(security).build()) {
      client.ready().join();
      Random keys = new Random(1);
      Thread writer = repeat(() -> write(client, keys.nextInt(KEYS)));
      Thread reader = repeat(() -> read(client, keys.nextInt(KEYS)));
      IO.println("running");
      System.in.readAllBytes();
      ended = true;
      writer.join();
      reader.join();
      for (int key = 0; key < KEYS; key++) {
        read(client, key);
      }
    }
    IO.println("{\"writes\": %s, \"reads\": %s, \"bad\": %s}".formatted(writes, reads, badReads));
  }

  private Thread repeat(Runnable call) {
    return Thread.ofPlatform()
        .start(() -> {
          while (!ended) {
            call.run();
            LockSupport.parkNanos(2_000_000);
          }
        });
  }

  private void write(RangefenceClient client, int key) {
    long number = numbers.incrementAndGet();
    try {
      client.put(Key.of("key" + key), Bytes.utf8(Long.toString(number)));
      acknowledged.set(key, number);
      writes.incrementAndGet();
    } catch (WriteException failed) {
      System.err.println(failed);
    }
  }

  private void read(RangefenceClient client, int key) {
    long least = acknowledged.get(key);
    reads.incrementAndGet();
    try {
      Versioned found = client.get(Key.of("key" + key));
      if ((found.found() ? Long.parseLong(found.value().toUtf8()) : 0) < least) {
        System.err.println("a stale read of key" + key);
        badReads.incrementAndGet();
      }
    } catch (ReadException failed) {
      System.err.println(failed);
      badReads.incrementAndGet();
    }
  }
}
