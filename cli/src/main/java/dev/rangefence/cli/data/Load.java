package dev.rangefence.cli.data;

import java.util.ArrayList;
import java.util.Collections;
import dev.rangefence.load.SortedKeys;
import dev.rangefence.cli.admin.Owners;
import dev.rangefence.cli.common.Target;
import dev.rangefence.client.BulkWriter;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.load.Contents;
import dev.rangefence.load.KeyCensus;
import dev.rangefence.load.Loader;
import dev.rangefence.load.ReadBack;
import dev.rangefence.load.Versions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * A restore or a first import, or one share of it. It founds the cluster closed and fills it. The
 * share that ends last opens it.
 */
public final class Load {
  private static final Duration ASKING = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final int ATTEMPTS = 4;

  /** Several, since each piece spends some of its time on receipts and on reading back. */
  private static final int PIECES_PER_GROUP = 3;

  /** A piece's open writes, and the garbage that they leave. */
  private static final long HEAP_PER_PIECE_BYTES = 64 << 20;

  private final RangefenceClient client;
  private final Loader loader;
  private final Plan plan;
  private final Progress progress;
  private final int threads;

  /**
   * What is to be loaded.
   *
   * @param source see {@link Loader#Loader}
   * @param names of the share's pieces: the same in two runs only if their keys and values are
   * @param origin the cluster whose running clients may follow the new one
   */
  public record Plan(
      String source,
      IntFunction<String> names,
      int pieces,
      Share share,
      boolean compression,
      @Nullable ClusterId origin) {}

  /** Calls {@link Load#piece} for the piece of this number. */
  public interface Filler {
    void fill(Load load, int piece) throws IOException;

    /** Runs once every share's pieces are in. If it fails, the cluster stays closed. */
    default void checkWhole(Load load) throws IOException {
      // A piece that has positions of its own has been compared with all that is there.
    }
  }

  /** Gives some keys, once each. Those of one part come in the order of a scan. */
  public interface Keys {
    void giveTo(BiConsumer<Key, Bytes> taker) throws IOException;
  }

  private Load(Target target, Duration timeout, Plan plan, Progress progress) {
    this.client = client(target, timeout, plan.compression());
    this.loader = new Loader(target.admin(), client, plan.source(), plan.pieces());
    this.plan = plan;
    this.progress = progress;
    int wanted = PIECES_PER_GROUP * target.storage().overview().join().groups().size();
    this.threads =
        Math.clamp(
            Math.min(wanted, Runtime.getRuntime().maxMemory() / HEAP_PER_PIECE_BYTES), 8, 64);
  }

  /** Whether there is a cluster, which applications may have used. */
  public static boolean isTooLate(Target target) {
    return target.admin().isCreated().join() && !target.admin().isClosed().join();
  }

  /** Says whether applications are now answered. If not, only other shares' pieces are missing. */
  public static boolean run(
      Target target, Duration timeout, Plan plan, Progress progress, Filler filler) {
    boolean founded = target.admin().isCreated().join();
    if (!founded && target.isNamedById()) {
      throw new CommandFailure(
          Exit.REFUSED, "these nodes have no cluster yet, and so no id: give --cluster its name");
    }
    target.admin().create(true, plan.origin()).join();
    Load load;
    try {
      load = new Load(target, timeout, plan, progress);
      load.insist(load.loader::begin);
    } catch (RuntimeException e) {
      if (founded && isLasting(e)) {
        throw new CommandFailure(
            Exit.REFUSED, "no key was written: " + ClusterAccess.messageOf(e), e);
      }
      throw unfinished(target, e);
    }
    try {
      plan.share().forEach(plan.pieces(), load.threads, piece -> filler.fill(load, piece));
      progress.finish();
      return load.openIfWhole(filler);
    } catch (CommandFailure explained) {
      throw explained;
    } catch (IOException | RuntimeException e) {
      throw unfinished(target, e);
    }
  }

  private boolean openIfWhole(Filler filler) throws IOException {
    List<Integer> left = insist(() -> loader.openIfWhole(() -> checkWhole(filler)));
    Share own = plan.share();
    List<Share> shares =
        left.stream()
            .map(piece -> piece % own.of() + 1)
            .distinct()
            .sorted()
            .map(number -> new Share(number, own.of()))
            .toList();
    if (shares.contains(own)) {
      throw new IOException(
          "another run has overtaken this one, or storage has lost some of its writes");
    } else if (!shares.isEmpty()) {
      System.out.printf(
          "share %s is in. The cluster stays closed until these are: %s%n", own, shares);
    }
    return left.isEmpty();
  }

  private CompletableFuture<?> checkWhole(Filler filler) {
    return CompletableFuture.runAsync(
        () -> Uncheck.run(() -> filler.checkWhole(this)), Thread.ofPlatform().daemon()::start);
  }

  /** Scans the whole cluster, and fails if it has a key that {@code source} lacks. */
  void requireOnly(KeyCensus source) {
    ReadBack.requireOnly(client, Interval.ALL.divide(threads), source, ForkJoinPool.commonPool())
        .join();
  }

  /**
   * Writes a piece and reads it back, unless an earlier run has.
   *
   * @param positions where it has every key, or null if its keys lie among other pieces'
   * @param parts its keys, in the order of their positions
   */
  public void piece(int number, long size, @Nullable Interval positions, List<Keys> parts)
      throws IOException {
    String name = plan.names().apply(number);
    if (!insist(() -> loader.begin(number, name))) {
      progress.skip(size);
      return;
    }
    Contents written = new Contents();
    Versions versions = new Versions();
    // Sorted keys go to one server after the other, so several parts are written side by side.
    int lanes = Math.clamp(threads / plan.share().pieces(plan.pieces()).size(), 1, parts.size());
    Share.ALL.forEach(
        lanes,
        lanes,
        lane -> {
          try (BulkWriter writer = BulkWriter.ofLoader(client)) {
            Keys keys = joined(parts, new Share(lane + 1, lanes), number);
            keys.giveTo((key, value) -> {
              if (positions != null) {
                written.add(key, value);
              }
              writer.put(
                  key,
                  value,
                  Condition.ifAbsent(),
                  outcome -> {
                    versions.add(versionAfter(outcome));
                    progress.add(value.length());
                  });
            });
          }
        });
    Keys all = joined(parts, Share.ALL, number);
    insist(() ->
        loader.seal(
            number,
            name,
            versions,
            () -> positions == null ? compare(all) : scan(positions, written)));
  }

  /** Each piece starts at another part. */
  private static Keys joined(List<Keys> parts, Share lane, int piece) {
    return taker -> {
      List<Integer> order = new ArrayList<>(lane.pieces(parts.size()));
      Collections.rotate(order, piece);
      for (int part : order) {
        parts.get(part).giveTo(taker);
      }
    };
  }

  /** One that is not known costs a second read-back. */
  private static Version versionAfter(WriteOutcome outcome) {
    return switch (outcome) {
      case WriteOutcome.Committed done -> done.version();
      case WriteOutcome.Conflict other -> other.current();
      case WriteOutcome.Refused _, WriteOutcome.Unknown _ -> Version.ABSENT;
    };
  }

  private CompletableFuture<Versions> scan(Interval positions, Contents written) {
    List<Interval> parts = positions.divide(positions.equals(Interval.ALL) ? threads : 1);
    return ReadBack.requireExactly(client, parts, written, ForkJoinPool.commonPool());
  }

  private CompletableFuture<Versions> compare(Keys keys) {
    return CompletableFuture.supplyAsync(
        () -> KeyComparison.requireStored(keys, some -> insist(() -> client.getAllAsync(some))),
        Thread.ofPlatform().daemon()::start);
  }

  /** Under the load's own flood, any write may be refused. */
  private <T> T insist(Supplier<CompletableFuture<T>> step) {
    for (int left = ATTEMPTS; ; left--) {
      try {
        return step.get().join();
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof Loader.Hindered || isOverload(e.getCause())) || left == 1) {
          throw e;
        }
        Waiting.sleep(PAUSE);
      }
    }
  }

  private static boolean isOverload(@Nullable Throwable failure) {
    return failure instanceof ReadException read && read.reason() == Reason.OVERLOADED;
  }

  /** Opens a closed cluster with what it has. Returns false if it was open. */
  public static boolean abandon(Target target, Duration timeout) {
    if (!target.admin().isClosed().join()) {
      return false;
    }
    RangefenceClient client = client(target, timeout, false);
    client
        .getAllAsync(Loading.BANNERS)
        .join(); // A user who may not load is refused here, for certain.
    try {
      Loader.open(target.admin(), client).join();
      return true;
    } catch (CompletionException e) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          ClusterAccess.messageOf(e)
              + ". The cluster may still open with the keys that it has: run this again to be sure",
          e);
    }
  }

  private static boolean isLasting(Exception failure) {
    return switch (Causes.unwrap(failure)) {
      case Loader.Stopped stopped -> stopped.isLasting();
      case ReadException read -> read.reason() == Reason.DENIED;
      default -> false;
    };
  }

  private static CommandFailure unfinished(Target target, Exception cause) {
    if (Causes.unwrap(cause) instanceof SortedKeys.TwoValues twice) {
      return new CommandFailure(Exit.UNKNOWN, String.valueOf(twice.getMessage()), cause);
    }
    String remedy = isLasting(cause) ? "" : ": run this again to go on";
    String state =
        target
            .admin()
            .withTimeout(ASKING)
            .isClosed()
            .thenApply(closed ->
                closed
                    ? "The cluster stays closed" + remedy
                    : "The cluster is open, as a load has ended or was abandoned: do not load it"
                        + " again")
            .exceptionally(
                _ -> "If 'rangefence status' shows the cluster as closed, run this again")
            .join();
    return new CommandFailure(Exit.UNKNOWN, ClusterAccess.messageOf(cause) + ". " + state, cause);
  }

  private static RangefenceClient client(Target target, Duration timeout, boolean compression) {
    Owners.await(target.admin(), timeout); // A new cluster has no cache server for a moment.
    return target.client(timeout, it -> it.name(Loading.CLIENT_NAME).compression(compression));
  }
}
