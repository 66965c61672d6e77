package dev.rangefence.controller.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Range;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.Sighting.Instance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps storage's copies of the {@link Charter} equal to the log (I12). It compares them when the
 * leader begins, when the log's charter changes, and when the database may have lost commits.
 *
 * <p>A copy is written under the token of its position's range. No cache server writes these keys,
 * so that disturbs no owner, and a recovery fences former controllers like any other writer. A
 * deposed leader's late write cannot replace a newer copy either. It has no higher token than its
 * successor, and its version is just above the one that it read, which the successor has used or
 * passed.
 *
 * <p>A change also renews the {@link Stakes}. So controllers that are put back to a copy from
 * before it halt, and learn it again in their recovery.
 */
final class CharterKeeper {
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final AdminMessage NOT_YET =
      new AdminMessage.NotYet("the controllers have yet to record that in all of storage", true);

  private enum Attempt {
    KEPT,
    /** The range's token is not the guard just now. */
    EARLY,
    UNANSWERED
  }

  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final Leases leases;
  private final Store store;
  private final Stakes stakes;
  private final List<Key> copies;
  private final Set<Key> missing = new LinkedHashSet<>();
  private final Set<Key> unanswered = new HashSet<>();
  private final Set<Key> underWay = new HashSet<>();

  /** Null until storage has vouched for the leader, and while a stamp is being issued. */
  private @Nullable Charter wanted;

  /** The one that the leader began with. A copy that says the same needs no new stamp. */
  private @Nullable Charter inherited;

  /** The one that {@link #missing} speaks of. */
  private Instance database = Instance.NONE;

  /** The last life of the database that was seen to have the charter, and what waits for that. */
  private long keptLife;

  private final List<Runnable> afterKept = new ArrayList<>();

  /** Rises whenever what is known of the copies is void. */
  private int round;

  CharterKeeper(
      LeaderTerm leaderTerm, ControllerState state, Leases leases, Store store, Stakes stakes) {
    this.leases = leases;
    this.leaderTerm = leaderTerm;
    this.state = state;
    this.store = store;
    this.stakes = stakes;
    this.copies = Charter.copiesIn(store);
  }

  /** Call it once storage has vouched for the leader, whose last token is then its own. */
  void start() {
    inherited = current();
    keptLife = state.database().level().life();
    want(inherited);
    leaderTerm.every(PAUSE, this::keep);
  }

  /** Yields {@code reply} once all that the log has now would outlive the controllers. */
  AdminMessage onceKept(AdminMessage reply) {
    keep();
    return ifSuccess(reply, missing.isEmpty() && stakes.isOneIn());
  }

  /** Like {@link #onceKept}, but does not wait for storage groups that are down or full. */
  AdminMessage onceTried(AdminMessage reply) {
    keep();
    return ifSuccess(
        reply,
        unanswered.containsAll(missing) && (stakes.isOneIn() || missing.size() == copies.size()));
  }

  /**
   * Runs {@code task} at once, unless the database has begun a new life, and so may have lost the
   * charter. Then it waits until that is back.
   */
  void unlessLost(Runnable task) {
    if (keptLife == state.database().level().life()) {
      task.run();
    } else {
      afterKept.add(task);
      keep();
    }
  }

  /** Any other reply promises nothing, and so does not wait. */
  private AdminMessage ifSuccess(AdminMessage reply, boolean stored) {
    boolean success = reply instanceof AdminMessage.Done || reply instanceof AdminMessage.AtVersion;
    return !success || (wanted != null && stored) ? reply : NOT_YET;
  }

  private void keep() {
    Charter charter = wanted;
    if (charter == null) {
      return;
    }
    Charter now = current();
    if (!now.saysTheSameAs(charter)) {
      wanted = null;
      stakes.renew().thenAccept(stamp -> want(new Charter(stamp, now.voters(), now.clauses())));
    } else if (hasDatabaseChanged()) {
      want(charter);
    } else {
      List.copyOf(missing).stream().filter(underWay::add).forEach(copy -> keep(copy, charter));
    }
  }

  private Charter current() {
    return new Charter(
        state.lastToken(), leaderTerm.controllers(), state.charter(this::isStopping));
  }

  private boolean hasDatabaseChanged() {
    Instance now = state.database();
    return now.id() != database.id() || now.level().life() != database.level().life();
  }

  private boolean isStopping(long lease) {
    ServerRecord server = leases.get(lease);
    return server != null && server.leaving;
  }

  private void want(Charter charter) {
    wanted = charter;
    database = state.database();
    round++;
    missing.addAll(copies);
    unanswered.clear();
    keep();
  }

  private void keep(Key copy, Charter charter) {
    int begun = round;
    Range range = state.ranges().at(copy.position());
    // A range that nobody can take keeps its last owner's guard for as long as that has a lease.
    boolean unowned = range.owner() == CacheServer.NOBODY;
    boolean vacant = unowned && state.holder(range.shownOwner()) == null;
    Token token = vacant ? state.lastToken() : unowned ? range.shownToken() : range.token();
    store
        .read(copy)
        .thenComposeAsync(stored -> replace(copy, stored, charter, token, vacant), leaderTerm::soon)
        .exceptionally(_ -> Attempt.UNANSWERED)
        .thenAccept(attempt -> {
          underWay.remove(copy);
          if (begun == round && attempt == Attempt.KEPT) {
            onKept(copy);
          } else if (begun == round && attempt == Attempt.UNANSWERED) {
            unanswered.add(copy);
          }
        });
  }

  private void onKept(Key copy) {
    missing.remove(copy);
    if (missing.isEmpty() && !hasDatabaseChanged()) {
      keptLife = state.database().level().life();
      List<Runnable> tasks = List.copyOf(afterKept);
      afterKept.clear();
      tasks.forEach(Runnable::run);
    }
  }

  /**
   * @param token from before {@code stored} was read
   * @param vacant whether the range may have no guard. Its next owner gets a higher token.
   */
  private CompletableFuture<Attempt> replace(
      Key copy, Stored stored, Charter charter, Token token, boolean vacant) {
    Optional<Charter> found = Charter.of(stored);
    if (found.filter(it -> isAsGood(it, charter)).isPresent()) {
      return completedFuture(Attempt.KEPT);
    } else if (found.filter(it -> it.stamp().isAbove(charter.stamp())).isPresent()) {
      return completedFuture(Attempt.EARLY); // A later leader's.
    } else if (state.doubts().touch(Interval.at(copy.position()))) {
      return completedFuture(Attempt.UNANSWERED); // It may be a forgotten leader's (I7).
    }
    int sequence = stored.version().token().equals(token) ? stored.version().sequence() + 1 : 1;
    return (vacant ? guard(copy.position(), token) : completedFuture(null))
        .thenCompose(_ -> store.write(copy, Version.of(token, sequence), charter.encode()))
        .thenApply(CharterKeeper::attemptOf);
  }

  private boolean isAsGood(Charter found, Charter charter) {
    return charter.equals(inherited) ? found.saysTheSameAs(charter) : found.equals(charter);
  }

  private CompletableFuture<Void> guard(long position, Token token) {
    return store
        .install(Interval.at(position), token, HolderId.NOBODY)
        .thenAccept(result -> {
          if (result instanceof InstallResult.Retry) {
            throw new IllegalStateException("storage did not answer");
          }
        });
  }

  private static Attempt attemptOf(WriteResult result) {
    return switch (result) {
      case WriteResult.Applied _ -> Attempt.KEPT;
      case WriteResult.Fenced _, WriteResult.GuardsLost _ -> Attempt.EARLY;
      case WriteResult.Refused no when no.reason() == WriteResult.Reason.NOT_INSTALLED ->
          Attempt.EARLY;
      case WriteResult.Refused _, WriteResult.Doubtful _ -> Attempt.UNANSWERED;
    };
  }
}
