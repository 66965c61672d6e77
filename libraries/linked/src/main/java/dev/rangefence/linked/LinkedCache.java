package dev.rangefence.linked;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.rangefence.cache.CacheNode;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.ClientBuilder;
import dev.rangefence.client.ClientStats;
import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.Location;
import dev.rangefence.client.Page;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.ValueReader;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.Waits;
import dev.rangefence.core.time.Loop;
import dev.rangefence.node.About;
import dev.rangefence.node.NodeHost;
import dev.rangefence.protocol.CacheStats;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A cache server inside your process, and a client of the whole cluster. It is thread-safe.
 *
 * <pre>{@code
 * try (LinkedCache cache = LinkedCache.builder("app-1", "127.0.0.1:7501").join("127.0.0.1:7400")) {
 *   boolean allowed = cache.read(Key.of("acl:{alice}:report"), values -> values.found(0));
 * }
 * }</pre>
 *
 * <p>The process owns ranges as any cache server does, and a hit on one of them is a method call.
 * Every other key is read over the network, so routing a query to the {@linkplain #ownerOf owner}
 * of its keys makes it faster, and is never needed for a right answer. All the promises of {@link
 * RangefenceClient} hold.
 */
public final class LinkedCache implements RangefenceClient {
  private static final Logger LOG = System.getLogger(LinkedCache.class.getName());
  private static final int DRAIN_SECONDS = 20;
  private static final long RETRY_NANOS = 100_000_000;

  private final NodeHost host;
  private final CacheNode node;
  private final RangefenceClient remote;
  private final Loop clientLoop;
  private final OwnReads ownReads;
  private final OpenCalls calls = new OpenCalls();
  private final Runnable afterClose;
  private final LocalReads reads;
  private final AtomicBoolean serverStopped = new AtomicBoolean();
  private final AtomicBoolean draining = new AtomicBoolean();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private final Object closing = new Object();

  LinkedCache(NodeHost host, CacheNode node, ClientBuilder client, Runnable afterClose) {
    this.clientLoop = client.loop().orElseThrow();
    this.ownReads = new OwnReads(clientLoop);
    this.afterClose = afterClose;
    this.host = host;
    this.node = node;
    this.remote = client.build();
    this.reads =
        new LocalReads(
            node.cache(),
            ownReads,
            calls,
            remote,
            client.readMemoryBytes(),
            ThreadLocalRandom::current);
    Thread.ofPlatform().daemon().name("rangefence-watch").start(this::stopOnFailure);
  }

  /** The failure may be a full heap, so this thread is there beforehand, and keeps trying. */
  private void stopOnFailure() {
    Throwable cause = null;
    while (true) {
      try {
        cause = cause != null ? cause : host.awaitFailure();
        if (cause != null) {
          stopServer();
          LOG.log(
              Level.ERROR, "the cache server has stopped; this process goes on as a client", cause);
        }
        return;
      } catch (OutOfMemoryError stillFull) {
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }

  /**
   * Begins to set up a server.
   *
   * @param name unique in the cluster, and the same after a restart
   * @param listen the {@code HOST:PORT} on which it serves its peers
   */
  public static LinkedBuilder builder(String name, String listen) {
    return new LinkedBuilder(name, Address.parse(listen));
  }

  /** The key's owner as far as this process knows, or nothing while the key has none. */
  public Optional<Owner> ownerOf(Key key) {
    Ownership ownership = node.cache().shared().ownership();
    if (serverStopped.get() || ownership.lease().nanosLeft() <= 0) {
      // Such a server may hear of no more maps.
      return remote.locate(key).map(at -> owner(at.name(), at.address()));
    }
    return Optional.ofNullable(ownership.map().ownerAt(key.position()))
        .map(server -> owner(server.name(), server.address()));
  }

  private Owner owner(String name, Address address) {
    return new Owner(name, address, name.equals(host.name()));
  }

  @Override
  public Optional<Location> locate(Key key) {
    return ownerOf(key).map(owner -> new Location(owner.name(), owner.address()));
  }

  /** As {@link #read(List, Function)}, for one key, whose index is 0. */
  public <R extends @Nullable Object> R read(Key key, Function<Values, R> reader) {
    return read(List.of(key), reader);
  }

  /**
   * Reads up to 1,024 keys as of one instant, and lends their values to {@code reader} without
   * copying them. It runs once, on this thread. If every key is a hit in this process, nothing
   * waits and no lock is taken.
   *
   * <p>Keep {@code reader} short: until it returns, evicted memory cannot be used again, and a full
   * cache takes in no new entries.
   *
   * @throws ReadException if no fresh answer could be had for some key
   */
  public <R extends @Nullable Object> R read(List<Key> keys, Function<Values, R> reader) {
    if (keys.size() > Limits.MAX_KEYS_PER_READ) {
      remote.getAll(keys); // Refuses in the client's own words.
    }
    return reads.lend(keys, reader);
  }

  /** Hits in this process are copied, and answered at once on the calling thread. */
  @Override
  public CompletableFuture<List<Versioned>> getAllAsync(List<Key> keys, Duration timeout) {
    return keys.size() > Limits.MAX_KEYS_PER_READ
        ? remote.getAllAsync(keys, timeout)
        : reads.copyAsync(keys, timeout);
  }

  /** Hits in this process are lent where they lie, as by {@link #read}, but it never blocks. */
  @Override
  public CompletableFuture<Integer> readInPlace(
      List<Key> keys, ValueReader reader, Duration timeout) {
    return keys.size() > Limits.MAX_KEYS_PER_READ
        ? remote.readInPlace(keys, reader, timeout)
        : reads.lendAsync(keys, values -> values.showTo(reader), timeout);
  }

  @Override
  public CompletableFuture<WriteOutcome> write(
      Key key, @Nullable Bytes value, Condition condition, Duration timeout) {
    return calls.track(remote.write(key, value, condition, timeout));
  }

  /** It runs on hits in this process if it can, and otherwise again through the client. */
  @Override
  public <T extends @Nullable Object> T snapshot(Function<Snapshot, T> reader) {
    requireMayBlock();
    LocalSnapshot local = new LocalSnapshot(reads);
    try {
      T result = reader.apply(local);
      if (local.end()) {
        return result;
      }
    } catch (Throwable thrown) {
      if (local.end()) {
        throw thrown;
      }
    }
    OpenCalls.Cohort cohort = calls.enter();
    try {
      return remote.snapshot(reader);
    } finally {
      cohort.leave();
    }
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> snapshotAsync(
      Function<Snapshot, ? extends CompletionStage<T>> reader, Duration timeout) {
    return calls.track(new LocalSnapshot(reads).runAsync(reader, remote, timeout));
  }

  @Override
  public CompletableFuture<BatchOutcome> write(Batch batch, Duration timeout) {
    return calls.track(remote.write(batch, timeout));
  }

  @Override
  public CompletableFuture<Listing> listAsync(ListCursor cursor, Duration timeout) {
    return calls.track(remote.listAsync(cursor, timeout));
  }

  @Override
  public CompletableFuture<Listing> listPageAsync(ListCursor cursor, Duration timeout) {
    return calls.track(remote.listPageAsync(cursor, timeout));
  }

  @Override
  public CompletableFuture<Page> scan(Interval positions, @Nullable Key after) {
    return calls.track(remote.scan(positions, after));
  }

  @Override
  public CompletableFuture<Void> ready() {
    return remote.ready();
  }

  @Override
  public Duration readTimeout() {
    return remote.readTimeout();
  }

  @Override
  public Duration writeTimeout() {
    return remote.writeTimeout();
  }

  /** Counts only what this process did not answer itself; see {@link #serverStats} for that. */
  @Override
  public ClientStats stats() {
    return remote.stats();
  }

  /** What the server in this process has done, for this process and for its peers. */
  public CacheStats serverStats() {
    return node.cache().stats();
  }

  /** The state of the server in this process. It never waits. */
  public Health health() {
    if (serverStopped.get()) {
      return new Health(
          Health.State.STOPPED,
          host.failure().isDone() ? List.of(host.failure().join().toString()) : List.of());
    }
    About.Answer about = host.about();
    return new Health(Health.State.valueOf(about.state().name()), about.problems());
  }

  /**
   * Hands this process's ranges and their entries to its peers, for good. Its own reads and writes
   * go on, also afterwards. The future completes when that is done, or the server has stopped.
   */
  public CompletableFuture<Void> drain() {
    if (!serverStopped.get() && draining.compareAndSet(false, true)) {
      host.markDraining();
      // It ends on the server's loop, which a caller's callback must not hold up.
      node.drain()
          .whenCompleteAsync(
              (_, failure) -> {
                host.takeUsersWhile(() -> false);
                if (failure == null) {
                  drained.complete(null);
                } else {
                  drained.completeExceptionally(failure);
                }
              },
              Thread.ofPlatform().name("rangefence-drained")::start);
    }
    return drained.copy();
  }

  @Override
  public void requireMayBlock() {
    remote.requireMayBlock();
  }

  /**
   * Hands this process's ranges to its peers, for 20 seconds at most, and stops. The calls that are
   * in progress by then may end first, within the client's timeouts. On the client's loop, which
   * those calls need, this returns at once and the rest follows. So it does on a loop for which the
   * client's is waiting in another {@code close}.
   */
  @Override
  public void close() {
    if (clientLoop.inLoop() || !Waits.enlist(clientLoop)) {
      Thread.ofPlatform().daemon(false).name("rangefence-close").start(this::close);
      return;
    }
    try {
      synchronized (closing) {
        handOverAndStop();
      }
    } finally {
      Waits.leave();
    }
  }

  private void handOverAndStop() {
    Waits.await(drain(), SECONDS.toNanos(DRAIN_SECONDS), clientLoop.clock());
    Duration limit = Collections.max(List.of(readTimeout(), writeTimeout()));
    Waits.await(calls.ended(), NANOSECONDS.convert(limit), clientLoop.clock());
    remote.close();
    ownReads.close();
    afterClose.run();
    stopServer();
  }

  /**
   * Stops the embedded server at once and hands nothing over, so the cluster sees a crash. The
   * process goes on as a client. It is for drills; {@link #close} is the orderly way to stop.
   */
  public void stopServer() {
    try {
      if (serverStopped.compareAndSet(false, true)) {
        node.close();
      }
    } finally {
      host.close();
      drained.complete(null);
    }
  }
}
