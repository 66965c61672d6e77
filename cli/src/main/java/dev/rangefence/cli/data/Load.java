package dev.rangefence.cli.data;

import static java.util.Objects.requireNonNull;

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
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.load.Contents;
import dev.rangefence.load.KeyCensus;
import dev.rangefence.load.Loader;
import dev.rangefence.load.ReadBack;
import dev.rangefence.load.SortedKeys;
import dev.rangefence.load.Versions;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.load.Digest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.commons.io.function.IOFunction;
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

  /** Empty nodes may have been started just before the command. */
  private static final Duration FOR_NODES = Duration.ofMinutes(1);

  /** Several, since each piece spends some of its time on receipts and on reading back. */
  private static final int PIECES_PER_GROUP = 3;

  /** A small piece mostly waits, for five commits in a row. Storage's load has its own bound. */
  private static final int DIRECT_PIECES = 48;

  /** A piece's open writes, and the garbage that they leave. */
  private static final long HEAP_PER_PIECE_BYTES = 64 << 20;

  /** Marks a source in the banners, so that only runs which end a direct load take part (I11). */
  private static final String DIRECTLY = " (straight into storage)";

  private final RangefenceClient client;
  private final Loader loader;
  private final Plan plan;
  private final Progress progress;
  private final int threads;

  /** Null if all runs write through the cache servers. */
  private final @Nullable DirectLoad direct;

  /** Whether this run has compared all of storage with all of the source. */
  private volatile boolean comparedAll;

  /**
   * What is to be loaded.
   *
   * @param source see {@link Loader#Loader}
   * @param names of the share's pieces: the same in two runs only if their keys and values are
   */
  public record Plan(
      String source, IntFunction<String> names, int pieces, Share share, boolean compression) {}

  /** The keys of a source. */
  public interface Filler {
    Piece piece(int number);

    /** The pieces that are best written together, in each case with all their keys. */
    default List<Bundle> bundles(Share share, int pieces) {
      return share.pieces(pieces).stream()
          .map(number -> new Bundle(List.of(number), piece(number)))
          .toList();
    }

    /** The hidden keys that are to say that this share's files are in. */
    default List<Key> marks() {
      return List.of();
    }

    /** Runs once every share's pieces are in. If it fails, the cluster stays closed. */
    default void checkWhole(Load load) throws IOException {
      // A piece that has positions of its own has been compared with all that is there.
    }
  }

  /**
   * Some keys.
   *
   * @param size how many, for the progress
   * @param alone whether no other piece has keys at their positions
   * @param parts the keys of each equal part of {@code positions}
   */
  public record Piece(long size, Interval positions, boolean alone, List<Keys> parts) {}

  /** The pieces of these numbers, as one. */
  public record Bundle(List<Integer> numbers, Piece keys) {}

  /** Gives some keys, once each. Those of one part come in the order of a scan. */
  public interface Keys {
    void giveTo(BiConsumer<Key, Bytes> taker) throws IOException;
  }

  private Load(Target target, Duration timeout, Plan plan, Progress progress) {
    this.client = client(target, timeout, plan.compression());
    Loader plain = new Loader(target.admin(), client, plan.source(), plan.pieces());
    DirectLoad storage = DirectLoad.into(target, timeout, plan.share()).orElse(null);
    if (storage != null && insist(plain::isBegun)) {
      // An earlier release began it through the cache servers, and such a run may still wake up.
      storage.end().join();
      storage = null;
    }
    this.direct = storage;
    this.loader =
        direct == null
            ? plain
            : new Loader(target.admin(), client, plan.source() + DIRECTLY, plan.pieces());
    this.plan = plan;
    this.progress = progress;
    int groups = target.storage().overview().join().groups().size();
    int wanted = direct == null ? PIECES_PER_GROUP * groups : DIRECT_PIECES;
    this.threads =
        Math.clamp(
            Math.min(wanted, Runtime.getRuntime().maxMemory() / HEAP_PER_PIECE_BYTES), 8, 64);
  }

  /** Whether there is a cluster, which applications may have used. */
  public static boolean isTooLate(Target target) {
    return target.awaitAdmin(FOR_NODES).isCreated().join() && !target.admin().isClosed().join();
  }

  /** Says whether applications are now answered. If not, only other shares' pieces are missing. */
  public static boolean run(
      Target target, Duration timeout, Plan plan, Progress progress, Filler filler) {
    boolean founded = target.admin().isCreated().join();
    target.admin().create(true).join();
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
      load.mark(filler.marks());
      load.fill(filler);
      progress.finish();
      return load.openIfWhole(filler);
    } catch (CommandFailure explained) {
      throw explained;
    } catch (IOException | RuntimeException e) {
      throw unfinished(target, e);
    }
  }

  private void mark(List<Key> marks) {
    try (BulkWriter writer = BulkWriter.ofLoader(client)) {
      marks.forEach(mark -> writer.put(mark, Bytes.EMPTY, Condition.ifAbsent(), _ -> {}));
    }
  }

  /** A recovery, or a run that was about to open the cluster, may have ended the direct load. */
  private void fill(Filler filler) throws IOException {
    if (direct != null) {
      try {
        fillDirectly(direct, filler.bundles(plan.share(), plan.pieces()));
        return;
      } catch (DirectLoad.Ended _) {
        direct.end().join();
      }
    }
    plan.share().forEach(plan.pieces(), threads, number -> write(number, filler.piece(number)));
  }

  private void fillDirectly(DirectLoad into, List<Bundle> bundles) throws IOException {
    long epoch = insist(loader::epoch);
    Share.inOrder(
        bundles,
        threads,
        bundle -> {
          Queue<Integer> unsealed = new ConcurrentLinkedQueue<>();
          Share.inOrder(
              bundle.numbers(),
              threads,
              number -> {
                if (insist(() -> loader.begin(number, plan.names().apply(number)))) {
                  unsealed.add(number);
                }
              });
          if (unsealed.isEmpty()) {
            progress.skip(bundle.keys().size());
            return;
          }
          fillDirectly(into, bundle.keys());
          Share.inOrder(
              List.copyOf(unsealed),
              threads,
              number -> insist(() -> loader.sealIn(epoch, number, plan.names().apply(number))));
        });
  }

  private void fillDirectly(DirectLoad into, Piece piece) throws IOException {
    List<Interval> positions = piece.positions().divide(piece.parts().size());
    Share.ALL.forEach(
        positions.size(),
        threads,
        part -> {
          Keys keys = piece.parts().get(part);
          if (piece.alone()) {
            into.fill(positions.get(part), keys, plan.compression(), progress);
          } else {
            into.add(keys, plan.compression(), progress);
          }
        });
    comparedAll = piece.alone() && piece.positions().equals(Interval.ALL);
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
    return (direct == null ? CompletableFuture.<Void>completedFuture(null) : direct.end())
        .thenRunAsync(
            () -> {
              if (!comparedAll) {
                Uncheck.run(() -> filler.checkWhole(this));
              }
            },
            Thread.ofPlatform().daemon()::start);
  }

  /** Whether {@link #requireExactly} is to be used, since no piece has been read back by name. */
  boolean isDirect() {
    return direct != null;
  }

  /** Compares each equal part of all positions with its digest. */
  void requireExactly(int parts, IOFunction<Integer, Digest> digestOfPart) throws IOException {
    List<Interval> positions = Interval.ALL.divide(parts);
    Share.ALL.forEach(
        parts,
        threads,
        part ->
            requireNonNull(direct).requireExactly(positions.get(part), digestOfPart.apply(part)));
  }

  /** Scans the whole cluster, and fails if it has a key that {@code source} lacks. */
  void requireOnly(KeyCensus source) {
    ReadBack.requireOnly(client, Interval.ALL.divide(threads), source, ForkJoinPool.commonPool())
        .join();
  }

  /** Writes a piece through the cache servers and reads it back, unless an earlier run has. */
  private void write(int number, Piece piece) throws IOException {
    List<Keys> parts = piece.parts();
    String name = plan.names().apply(number);
    if (!insist(() -> loader.begin(number, name))) {
      progress.skip(piece.size());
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
              if (piece.alone()) {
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
            () -> piece.alone() ? scan(piece.positions(), written) : compare(all)));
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
      DirectLoad.into(target, timeout, Share.ALL).ifPresent(direct -> direct.end().join());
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
      case StorageAdminException storage -> storage.kind() == StorageAdminException.Kind.REFUSED;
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
    String name = target.admin().loaderName().join();
    return target.client(timeout, it -> it.name(name).compression(compression));
  }
}
