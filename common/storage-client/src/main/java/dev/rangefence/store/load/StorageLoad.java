package dev.rangefence.store.load;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.directory.StorageAdmin;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.TabletInfo;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.load.LoadMessage.Ended;
import dev.rangefence.store.load.LoadMessage.Failed;
import dev.rangefence.store.load.LoadMessage.Step;
import dev.rangefence.store.load.LoadMessage.Summed;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A loader's way to storage's leaders (I11). It follows elections, splits and moves.
 *
 * <p>Any thread may call it. Its futures fail with {@link StorageAdminException}.
 */
public final class StorageLoad {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final @Nullable ClusterId cluster;
  private final Loop loop;
  private final Caller<LoadMessage> caller;
  private final Supplier<CompletableFuture<StorageOverview>> overviews;
  private final Duration timeout;

  /** It is random, so that no version from an earlier cluster matches (I2). */
  private @Nullable Version version;

  private @Nullable CompletableFuture<IntervalMap<Leader>> leaders;

  private record Leader(TabletRoute tablet, Address node) {}

  /** A reply, and the tablet that the request was cut to. */
  private record Answer(Interval tablet, LoadMessage reply) {}

  /**
   * Stays with the cluster that {@code network} belongs to now.
   *
   * @param timeout how long to try each request
   */
  public StorageLoad(
      Network network,
      Loop loop,
      Supplier<CompletableFuture<StorageOverview>> overviews,
      Duration timeout) {
    this.cluster = network.affiliation().id();
    this.loop = loop;
    this.caller = new Caller<>(network, LoadMessage.PROTOCOL, loop);
    this.overviews = overviews;
    this.timeout = timeout;
  }

  /**
   * See {@link LoadMessage.Put}, but the keys may lie in several tablets.
   *
   * @return false if it has met a tablet whose load has ended
   */
  public CompletableFuture<Boolean> put(List<Change> keys) {
    if (keys.isEmpty()) {
      return completedFuture(true);
    }
    return ask(
            keys.getFirst().key().position(),
            tablet -> new LoadMessage.Put(version(), keys.subList(0, countIn(tablet, keys))))
        .thenCompose(answer ->
            answer.reply() instanceof Ended
                ? completedFuture(false)
                : put(keys.subList(countIn(answer.tablet(), keys), keys.size())));
  }

  private static int countIn(Interval tablet, List<Change> keys) {
    int count = keys.size();
    while (!tablet.contains(keys.get(count - 1).key().position())) {
      count--;
    }
    return count;
  }

  private Version version() {
    if (version == null) {
      long highest = Version.of(LoadMessage.LAST_TOKEN, 0).value();
      version = new Version(loop.random().nextLong(highest / 2, highest));
    }
    return version;
  }

  /** Of the users' keys at {@code positions}. Each was on record when it was read (G11). */
  public CompletableFuture<Digest> digestOf(Interval positions) {
    CompletableFuture<Digest> whole = new CompletableFuture<>();
    sum(Cursor.over(positions), Digest.EMPTY, whole);
    return whole;
  }

  private void sum(@Nullable Cursor rest, Digest sum, CompletableFuture<Digest> whole) {
    if (rest == null) {
      whole.complete(sum);
      return;
    }
    CompletableFuture<?> _ =
        ask(rest.interval().first(), _ -> new LoadMessage.Sum(rest))
            .thenApply(answer -> (Summed) answer.reply())
            .thenAccept(page -> sum(page.next(), sum.plus(page.digest()), whole))
            .exceptionally(failure -> {
              whole.completeExceptionally(failure);
              return null;
            });
  }

  /** Once this succeeds, no {@link #put} of any loader has an effect any more. */
  public CompletableFuture<Void> end() {
    return end(new IntervalMap<>());
  }

  /** Like {@link #end()}, over links of its own. Call it on {@code loop}. */
  public static CompletableFuture<Void> end(Network network, Loop loop, List<Address> controllers) {
    StorageAdmin admin = new StorageAdmin(network, loop, controllers);
    StorageLoad load = new StorageLoad(network, loop, admin::overview, CALL_TIMEOUT);
    return load.end()
        .whenComplete((_, _) -> {
          admin.close();
          load.caller.close();
        });
  }

  private CompletableFuture<Void> end(IntervalMap<Boolean> ended) {
    List<Interval> rest = ended.gaps(Interval.ALL);
    if (rest.isEmpty()) {
      return completedFuture(null);
    }
    return ask(rest.getFirst().first(), _ -> new LoadMessage.End())
        .thenCompose(answer -> {
          ((Ended) answer.reply()).tablets().forEach(tablet -> ended.put(tablet, true));
          return end(ended);
        });
  }

  private CompletableFuture<Answer> ask(long position, Function<Interval, Step> step) {
    return CompletableFuture.supplyAsync(() -> loop.clock().nanos() + timeout.toNanos(), loop)
        .thenCompose(deadlineNanos -> askUntil(deadlineNanos, position, step));
  }

  private CompletableFuture<Answer> askUntil(
      long deadlineNanos, long position, Function<Interval, Step> step) {
    if (leaders == null) {
      leaders = overviews.get().thenApplyAsync(StorageLoad::leadersIn, loop);
    }
    return leaders
        .thenCompose(all -> askOnce(all.get(position), position, step))
        .exceptionallyComposeAsync(
            failure -> {
              StorageAdminException cause = StorageAdminException.in(failure);
              leaders = leaders != null && leaders.isDone() ? null : leaders;
              if (cause.kind() == Kind.REFUSED || loop.clock().nanos() - deadlineNanos > 0) {
                return failedFuture(cause);
              }
              CompletableFuture<Void> pause = new CompletableFuture<>();
              loop.schedule(PAUSE, () -> pause.complete(null));
              return pause.thenCompose(_ -> askUntil(deadlineNanos, position, step));
            },
            loop);
  }

  private CompletableFuture<Answer> askOnce(
      @Nullable Leader leader, long position, Function<Interval, Step> step) {
    if (leader == null) {
      return failedFuture(
          new StorageAdminException(Kind.UNAVAILABLE, "a storage group has no leader"));
    }
    Interval bounds = leader.tablet().bounds();
    LoadMessage request =
        new LoadMessage.ToGroup(cluster, leader.tablet().group(), position, step.apply(bounds));
    return caller
        .call(leader.node(), request, CALL_TIMEOUT)
        .thenCompose(reply ->
            reply instanceof Failed(Kind kind, String why)
                ? failedFuture(new StorageAdminException(kind, why))
                : completedFuture(new Answer(bounds, reply)));
  }

  private static IntervalMap<Leader> leadersIn(StorageOverview overview) {
    Map<String, Address> nodes = new HashMap<>();
    overview.nodes().forEach(node -> nodes.put(node.name(), node.address()));
    IntervalMap<Leader> found = new IntervalMap<>();
    for (TabletInfo tablet : overview.tablets()) {
      overview
          .leaderOf(tablet)
          .map(nodes::get)
          .ifPresent(node -> found.put(tablet.route().bounds(), new Leader(tablet.route(), node)));
    }
    return found;
  }
}
