package dev.rangefence.cache;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.keys.flow.WriteGate;
import dev.rangefence.cache.keys.writes.Presence;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Loops;
import dev.rangefence.net.internal.SystemClock;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.ServerTime;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.MemoryStorage;
import dev.rangefence.testkit.SimWorld;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The two places where threads share state without a lock, raced on real threads. */
@Timeout(120)
final class HitPathRaceTest {
  private static final int READERS = 3;

  private final AtomicBoolean over = new AtomicBoolean();

  /**
   * A writer overwrites, evicts, compacts and resizes in a memory so small that it is used again
   * every millisecond. A reader may find nothing, or any version from the one that was complete
   * when it began, with that version's bytes. It may not find an older one, or another entry's
   * bytes.
   */
  @Test
  void readersNeverSeeRemovedOrRecycledEntries() throws Exception {
    Entries entries =
        new Entries(
            Entries.MIN_PARTITION_BYTES,
            Entries.MIN_PARTITION_BYTES / 8,
            List.<Executor>of(Runnable::run));
    List<Key> keys = IntStream.range(0, 2000).mapToObj(i -> Key.of("{" + i % 3 + "}" + i)).toList();
    AtomicLongArray floors = new AtomicLongArray(keys.size());
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<Long>> readers = new ArrayList<>();
      for (int i = 0; i < READERS; i++) {
        readers.add(threads.submit(() -> readUntilOver(entries, keys, floors)));
      }
      try {
        SplittableRandom random = new SplittableRandom();
        for (long version = 1; version < 1_000_000; version++) {
          int i = skewed(random, keys.size());
          int longs = version % 5000 == 0 ? 5000 : 1 + random.nextInt(200);
          entries
              .partition(0)
              .put(keys.get(i), new Version(version), repeat(version, longs), 0, i, 0);
          floors.set(i, version);
        }
      } finally {
        over.set(true);
      }
      for (Future<Long> reader : readers) {
        assertThat(reader.get()).as("entries checked").isPositive();
      }
    }
  }

  private long readUntilOver(Entries entries, List<Key> keys, AtomicLongArray floors) {
    SplittableRandom random = new SplittableRandom();
    long found = 0;
    while (!over.get()) {
      int i = skewed(random, keys.size());
      long floor = floors.get(i);
      int pin = entries.pin();
      Entry entry = entries.find(keys.get(i));
      if (entry != null) {
        entry.countUse();
        long version = entry.version().value();
        MemorySegment value = entry.value();
        if (++found % 1000 == 0) {
          LockSupport.parkNanos(1_000_000); // Long enough for the writer to want this memory back.
        }
        boolean intact =
            value
                .elements(JAVA_LONG_UNALIGNED)
                .allMatch(word -> word.get(JAVA_LONG_UNALIGNED, 0) == version);
        assertThat(intact && entry.tenureId() == i).as("the entry is intact").isTrue();
        assertThat(version).isGreaterThanOrEqualTo(floor);
      }
      entries.unpin(pin);
    }
    return found;
  }

  /**
   * Holders on several loops ask for a lease as fast as they can, while the key is written on
   * another. Whenever a write is acknowledged, no holder may have an unrecalled lease on an older
   * version.
   */
  @Test
  void noGrantSlipsPastAWrite() throws Exception {
    Key key = Key.of("k");
    try (Loops loops = new Loops("race", READERS + 1)) {
      MemoryStorage storage = new MemoryStorage();
      storage.open(loops.next()).install(Interval.ALL, new Token(1), HolderId.NOBODY).get();
      ScriptedOwner owner =
          new ScriptedOwner(new CacheServer(1, "a", Address.loopback(1)), SystemClock.INSTANCE);
      Acceptor server = new Acceptor();
      Cache cache =
          Cache.start(
              new CacheSettings(16 << 20, READERS + 1, 0),
              owner,
              storage,
              loops.list(),
              new SimWorld(1).process("unused", Role.CACHE),
              server,
              new CompositeMeterRegistry());
      owner.beginTenure(1);
      owner.serveUnder(new Token(1), Token.NONE);
      ConcurrentLinkedQueue<EagerHolder> holders = new ConcurrentLinkedQueue<>();
      loops.list().forEach(loop -> holders.add(new EagerHolder(loop, key, server)));
      try {
        for (int i = 0; i < 2000; i++) {
          CompletableFuture<Reply> reply = new CompletableFuture<>();
          cache
              .shards()
              .write(
                  new Request.Write(
                      1,
                      Transaction.of(key, Bytes.EMPTY),
                      new ServerTime(Long.MAX_VALUE / 2, Long.MAX_VALUE),
                      false),
                  false,
                  new WriteGate.Sender(),
                  new Presence(loops.list().getFirst(), _ -> {}),
                  reply::complete);
          if (reply.get() instanceof Reply.Committed(Version written, _)) {
            assertThat(holders).noneMatch(holder -> holder.holdsBelow(written));
          }
        }
      } finally {
        over.set(true);
      }
      assertThat(cache.count(Count.LEASES_RECALLED)).isPositive();
    }
  }

  private static final class Acceptor implements Server {
    Function<Link<CacheMessage>, Receiver<CacheMessage>> accept;

    @Override
    @SuppressWarnings("unchecked") // The protocol decides the type of message.
    public <M> void serve(
        Protocol<M> protocol, List<Loop> loops, Function<Link<M>, Receiver<M>> accept) {
      if (protocol.equals(CacheMessage.PROTOCOL)) {
        this.accept = link -> (Receiver<CacheMessage>) accept.apply((Link<M>) link);
      }
    }
  }

  /** A client that is the link itself, so that it sees each message the moment that it is sent. */
  private final class EagerHolder implements Link<CacheMessage> {
    private final Loop loop;
    private final Request.Read read;
    private final Receiver<CacheMessage> session;
    private volatile Version leased;

    EagerHolder(Loop loop, Key key, Acceptor server) {
      this.loop = loop;
      this.read = new Request.Read(1, false, new AskBatch(1).add(key, 0, true));
      this.session = server.accept.apply(this);
      ask();
    }

    boolean holdsBelow(Version written) {
      Version held = leased;
      return held != null && written.isAbove(held);
    }

    private void ask() {
      if (!over.get()) {
        loop.execute(() -> session.onMessage(1, read));
      }
    }

    @Override
    public void send(long call, CacheMessage message) {
      if (message instanceof Reply.Recall recall) {
        leased = null;
        loop.execute(() -> session.onMessage(0, new Request.Recalled(recall.number())));
      } else if (message instanceof Reply.Answers frame && frame.answers().size() > 0) {
        if (frame.answers().kind(0) == AnswerBatch.Kind.FOUND && frame.answers().leased(0)) {
          leased = new Version(frame.answers().version(0));
        }
        ask();
      }
    }

    @Override
    public Loop loop() {
      return loop;
    }

    @Override
    public Peer peer() {
      return Peer.trusted("race", "holder", Role.CLIENT);
    }

    @Override
    public boolean writable() {
      return true;
    }

    @Override
    public void pauseReads(boolean paused) {}

    @Override
    public void close() {}
  }

  private static int skewed(SplittableRandom random, int bound) {
    return random.nextInt(1 + random.nextInt(bound));
  }

  private static Bytes repeat(long word, int count) {
    ByteBuffer bytes = ByteBuffer.allocate(count * Long.BYTES).order(ByteOrder.nativeOrder());
    while (bytes.hasRemaining()) {
      bytes.putLong(word);
    }
    return Bytes.wrap(bytes.array());
  }
}
