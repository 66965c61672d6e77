package dev.rangefence.store.backup;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import dev.rangefence.store.backup.BackupMessage.Done;
import dev.rangefence.store.backup.BackupMessage.Failed;
import dev.rangefence.store.backup.BackupMessage.Opened;
import dev.rangefence.store.backup.BackupMessage.Step;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.TabletInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * All of storage as it was at one instant, while writes and moves go on.
 *
 * <p>Every group's leader opens a view of its own. Only when all have, each is asked whether its
 * view is still its latest state (K1). If all say so, every view was current between the two
 * rounds. No clock is involved, and the pause in writes only makes a yes likely.
 *
 * <p>Any thread may call it. Its futures fail with {@link StorageAdminException}.
 */
public final class ClusterView {
  private static final Duration QUICK = Duration.ofSeconds(2);
  private static final Duration SLOW = Duration.ofSeconds(20);

  private final Loop loop;
  private final Caller<BackupMessage> caller;
  private final long id;
  private final Map<Integer, Address> leaders = new TreeMap<>();
  private final IntervalMap<Tablet> tablets = new IntervalMap<>();

  /** The positions that the view may do without. */
  private final IntervalMap<Boolean> excused = new IntervalMap<>();

  private Timer keeper = Timer.NONE;
  private long pauseNanos;

  /** Positions, and the group that had them at the view's instant. */
  public record Tablet(int group, Address node, Interval bounds) {}

  /** What another process needs to read the same view. */
  public record Ticket(long id, List<Tablet> tablets) {}

  private ClusterView(Network network, Loop loop, long id) {
    this.loop = loop;
    this.caller = new Caller<>(network, BackupMessage.PROTOCOL, loop);
    this.id = id;
  }

  /** Tries once. It fails if a leader changes or a tablet changes groups meanwhile. */
  public static CompletableFuture<ClusterView> open(
      Network network, Loop loop, StorageOverview overview) {
    return open(network, loop, overview, false);
  }

  /**
   * @param withoutMissing whether to leave out the groups that have no leader. The view then has no
   *     keys at their positions, which are {@link #missing}
   */
  public static CompletableFuture<ClusterView> open(
      Network network, Loop loop, StorageOverview overview, boolean withoutMissing) {
    return open(network, loop, view -> view.findLeaders(overview, withoutMissing));
  }

  /** A view of PostgreSQL, which one cache server holds as if it led the only group. */
  public static CompletableFuture<ClusterView> openThrough(
      Network network, Loop loop, Address cacheServer) {
    return open(network, loop, view -> view.leaders.put(1, cacheServer));
  }

  private static CompletableFuture<ClusterView> open(
      Network network, Loop loop, Consumer<ClusterView> findLeaders) {
    return CompletableFuture.supplyAsync(
            () -> new ClusterView(network, loop, loop.random().nextLong()), loop)
        .thenCompose(view ->
            CompletableFuture.runAsync(() -> findLeaders.accept(view), loop)
                .thenCompose(_ -> view.tellAll(new BackupMessage.Probe()))
                .thenCompose(_ -> view.openAndConfirm())
                .thenApply(_ -> view)
                .whenComplete((opened, _) -> {
                  if (opened == null) {
                    view.close();
                  }
                }));
  }

  /** Reads a view that another process keeps open. Only that process may close it. */
  public static ClusterView join(Network network, Loop loop, Ticket ticket) {
    ClusterView view = new ClusterView(network, loop, ticket.id());
    for (Tablet tablet : ticket.tablets()) {
      view.leaders.put(tablet.group(), tablet.node());
      view.tablets.put(tablet.bounds(), tablet);
    }
    return view;
  }

  public Ticket ticket() {
    return new Ticket(
        id, tablets.spans(Interval.ALL).stream().map(IntervalMap.Span::value).toList());
  }

  /** No write waited longer than this for the view. */
  public Duration pause() {
    return Duration.ofNanos(pauseNanos);
  }

  public List<Interval> missing() {
    return tablets.gaps(Interval.ALL);
  }

  /** Zero at a position that is missing. */
  public int groupAt(long position) {
    Tablet tablet = tablets.get(position);
    return tablet == null ? 0 : tablet.group();
  }

  /**
   * The next keys that have a value, all from one group. Their values are left empty, and gateways'
   * banners are left out.
   */
  public CompletableFuture<Page> keys(Cursor cursor) {
    Tablet tablet = tablets.get(cursor.interval().first());
    if (tablet == null) {
      long last = tablets.gaps(cursor.interval()).getFirst().last();
      return CompletableFuture.completedFuture(new Page(List.of(), cursor.beyond(last)));
    }
    Interval here = requireNonNull(cursor.interval().intersection(tablet.bounds()));
    Step step = new BackupMessage.ReadKeys(new Cursor(here, cursor.after()));
    return ask(tablet.group(), step, SLOW, BackupMessage.Keys.class)
        .thenApply(BackupMessage.Keys::page)
        .thenApply(page -> {
          Cursor next = page.next();
          return new Page(
              page.entries().stream().filter(entry -> !GatewayKeys.include(entry.key())).toList(),
              next == null
                  ? cursor.beyond(here.last())
                  : cursor.past(requireNonNull(next.after())));
        });
  }

  /** The values of the first few {@code keys}, which must come from one page. */
  public CompletableFuture<List<Stored>> values(List<Key> keys) {
    int group = groupAt(keys.getFirst().position());
    return ask(group, new BackupMessage.ReadValues(keys), SLOW, BackupMessage.Values.class)
        .thenApply(BackupMessage.Values::values);
  }

  /** Never fails: a node that does not hear of it closes its view by itself. */
  public CompletableFuture<Void> close() {
    loop.run(() -> keeper.cancel());
    return tellAll(new BackupMessage.Close()).exceptionally(_ -> null).thenRun(caller::close);
  }

  private void findLeaders(StorageOverview overview, boolean withoutMissing) {
    boolean leavesOut =
        withoutMissing
            && !overview.ready()
            && overview.tablets().stream().anyMatch(it -> overview.leaderOf(it).isPresent());
    for (TabletInfo tablet : overview.tablets()) {
      int group = tablet.route().group();
      if (leavesOut && overview.isOut(tablet)) {
        excused.put(tablet.route().bounds(), true);
        continue;
      }
      leaders.computeIfAbsent(
          group,
          _ ->
              overview
                  .leaderOf(tablet)
                  .flatMap(name ->
                      overview.nodes().stream().filter(node -> node.name().equals(name)).findAny())
                  .orElseThrow(() ->
                      unavailable(
                          "storage group "
                              + group
                              + " has no leader (--without-missing leaves it out)"))
                  .address());
    }
  }

  private CompletableFuture<Void> openAndConfirm() {
    long startNanos = loop.clock().nanos();
    return forAll(group ->
            ask(group, new BackupMessage.Open(), BackupMessage.LONGEST_PAUSE, Opened.class)
                .thenAccept(opened -> opened.tablets().forEach(bounds -> add(group, bounds))))
        .thenCompose(_ -> {
          if (!missing().stream().allMatch(gap -> excused.gaps(gap).isEmpty())) {
            throw unavailable("a tablet is between two groups");
          }
          return tellAll(new BackupMessage.Confirm());
        })
        .thenRun(() -> {
          pauseNanos = loop.clock().nanos() - startNanos;
          keeper =
              loop.every(
                  BackupMessage.VIEW_PATIENCE.dividedBy(6),
                  () -> tellAll(new BackupMessage.Keep()));
        });
  }

  private void add(int group, Interval bounds) {
    if (!tablets.spans(bounds).isEmpty()) {
      throw unavailable("a tablet has just changed groups");
    }
    tablets.put(bounds, new Tablet(group, requireNonNull(leaders.get(group)), bounds));
  }

  private CompletableFuture<Void> tellAll(Step step) {
    return forAll(group -> ask(group, step, QUICK, Done.class));
  }

  private CompletableFuture<Void> forAll(IntFunction<CompletableFuture<?>> call) {
    return CompletableFuture.allOf(
        leaders.keySet().stream().map(call::apply).toArray(CompletableFuture<?>[]::new));
  }

  private <T> CompletableFuture<T> ask(int group, Step step, Duration timeout, Class<T> answer) {
    return caller
        .call(
            requireNonNull(leaders.get(group)), new BackupMessage.ToGroup(group, id, step), timeout)
        .handle((reply, failure) ->
            switch (reply) {
              case null -> throw StorageAdminException.in(failure);
              case Failed(Kind kind, String why) -> throw new StorageAdminException(kind, why);
              default -> answer.cast(reply);
            });
  }

  private static StorageAdminException unavailable(String why) {
    return new StorageAdminException(Kind.UNAVAILABLE, why);
  }
}
