package dev.rangefence.client;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheMessage;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a scratch client busy, so that the JVM compiles the client's code before the application
 * needs it. That client has real links to real servers, but they end at stand-ins that make their
 * answers up. It shares no copy, map or count with any other client.
 */
final class Rehearsal {
  /** More gained nothing. See journal/warming-a-client-up.md. */
  private static final int CALLS = Integer.getInteger("cold", 6000);

  /** So few that a server's other clients never wait long behind them. */
  private static final int MAX_OPEN_CALLS = 8;

  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final int WRITE_ONE_IN = 12;
  private static final int KEY_BITS = 20;
  private static final int MAX_KEYS_PER_READ = 15;
  private static final int MAX_WRITE_BYTES = 20_000;

  private final RangefenceClient client;
  private final Loop caller;
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private int begun;
  private int open;

  private Rehearsal(RangefenceClient client, Loop caller) {
    this.client = client;
    this.caller = caller;
  }

  /**
   * Calls {@code client} from {@code caller}, which is not its loop. The first failure ends that,
   * as when a server has no stand-in, and so does completing the result.
   */
  static CompletableFuture<Void> start(RangefenceClient client, Loop caller) {
    Rehearsal rehearsal = new Rehearsal(client, caller);
    caller.execute(rehearsal::call);
    return rehearsal.done;
  }

  /** Takes each of a client's links to the stand-in at one of {@code servers}. */
  static Network toStandIns(Network network, List<Address> servers, int randomChoice) {
    Affiliation own = new Affiliation();
    return new Network() {
      @Override
      public <M> Link<M> connect(Address to, Protocol<M> protocol, Loop loop, Receiver<M> heard) {
        return network.connect(
            servers.get(Math.floorMod(randomChoice + to.port(), servers.size())),
            protocol.equals(CacheMessage.PROTOCOL)
                ? protocol.named(CacheMessage.REHEARSAL.name())
                : protocol,
            loop,
            heard);
      }

      @Override
      public Affiliation affiliation() {
        return own;
      }
    };
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback only queues a task.
  private void call() {
    begun++;
    open++;
    next(caller.random()).whenComplete((result, failure) -> caller.execute(() -> ended(failure)));
  }

  private void ended(@Nullable Throwable failure) {
    open--;
    if (failure != null || begun >= CALLS) {
      done.complete(null);
    }
    int wanted = 1 + caller.random().nextInt(MAX_OPEN_CALLS);
    while (open < wanted && !done.isDone()) {
      call();
    }
  }

  private CompletableFuture<?> next(RandomGenerator random) {
    if (begun % WRITE_ONE_IN == 0) {
      return client.putAsync(key(random), Bytes.wrap(new byte[random.nextInt(MAX_WRITE_BYTES)]));
    }
    Key[] keys = new Key[1 + random.nextInt(MAX_KEYS_PER_READ)];
    Arrays.setAll(keys, unused -> key(random));
    return client.getAllAsync(Arrays.asList(keys), PATIENCE);
  }

  /** A few keys come often enough to get copies, and most come once. */
  private static Key key(RandomGenerator random) {
    int rank = random.nextInt(2 << random.nextInt(KEY_BITS));
    return Key.of(rank % 4 == 0 ? "{" + rank + "}" : "k".repeat(rank % 40) + rank);
  }
}
