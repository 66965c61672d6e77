package dev.rangefence.storage.group;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Replica;
import dev.rangefence.storage.group.PlacementQueries.Saving;
import dev.rangefence.store.directory.GroupPoint;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Holds back a leader's acknowledgements until no single rollback could hide them (G11): until the
 * entry is on every voter, or the controllers have committed its point.
 *
 * <p>An entry on two disks of three is lost unnoticed if one of the two is rolled back, the other
 * is down, and all who knew of it have crashed. The third voter is nearly always a moment behind,
 * so the controllers are asked only when it is not. If they do not answer either, the followers ask
 * them too. Nothing is acknowledged until somebody answers.
 */
final class AcknowledgementGate {
  private static final long LEAST_GRACE_NANOS = Duration.ofMillis(5).toNanos();
  private static final long MOST_GRACE_NANOS = Duration.ofMillis(50).toNanos();
  static final Duration PATIENCE = Duration.ofMillis(500);
  private static final long TROUBLE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final Duration RETRY_PAUSE = Duration.ofMillis(10);

  private record Held(GroupPoint point, long sinceNanos, CompletableFuture<Boolean> released) {}

  private final int group;
  private final Loop loop;
  private final Replica<?, ?> replica;
  private final PlacementQueries placement;
  private final PointRelay relay;
  private final Consumer<GroupPoint> onRecord;
  private final Deque<Held> held = new ArrayDeque<>();
  private long graceNanos;
  private boolean watching;
  private boolean voterLags;
  private boolean saving;
  private boolean cutOff;
  private volatile boolean stuck;

  AcknowledgementGate(
      int group,
      Loop loop,
      Replica<?, ?> replica,
      PlacementQueries placement,
      PointRelay relay,
      Consumer<GroupPoint> onRecord) {
    this.onRecord = onRecord;
    this.group = group;
    this.loop = loop;
    this.replica = replica;
    this.placement = placement;
    this.relay = relay;
  }

  /**
   * Completes once all that the replica has applied may be acknowledged, or with false if it never
   * may.
   *
   * @param commitNanos how long the quorum took. The last voter gets as long again, since on a busy
   *     machine the controllers would be no quicker, and asking them makes it busier
   */
  CompletableFuture<Boolean> pass(long commitNanos) {
    graceNanos = Math.clamp(commitNanos, LEAST_GRACE_NANOS, MOST_GRACE_NANOS);
    Held entry =
        new Held(Group.pointOf(group, replica), loop.clock().nanos(), new CompletableFuture<>());
    held.add(entry);
    advance();
    return entry.released();
  }

  boolean isIdle() {
    return held.isEmpty();
  }

  /** Says so if acknowledgements have been held back for seconds. For any thread. */
  Optional<String> trouble() {
    return stuck
        ? Optional.of(
            "takes no writes while a voter is missing and no controller answers, since one"
                + " rolled-back disk could then lose them unnoticed: start either")
        : Optional.empty();
  }

  private void advance() {
    if (held.isEmpty()) {
      return;
    }
    if (!watching) {
      watch(held.element().point());
    } else if (voterLags) {
      save(held.getLast().point());
    }
  }

  private void watch(GroupPoint point) {
    watching = true;
    voterLags = false;
    Timer grace =
        loop.schedule(
            graceNanos,
            () -> {
              voterLags = true;
              advance();
            });
    replica
        .onEveryVoter(new LogPoint(point.term(), point.index()))
        .thenRun(() -> {
          grace.cancel();
          watching = false;
          release(point, true);
          advance();
        });
  }

  private void save(GroupPoint point) {
    if (cutOff) {
      relay.save(
          point,
          () -> {
            release(point, true);
            advance();
          });
    }
    if (saving) {
      return;
    }
    saving = true;
    placement
        .save(point, PATIENCE)
        .thenAcceptAsync(
            saved -> {
              if (saved != Saving.UNANSWERED) {
                saving = false;
                cutOff = false;
                release(point, saved == Saving.DONE);
                advance();
              } else {
                loop.schedule(RETRY_PAUSE, this::retry);
              }
            },
            loop);
  }

  private void retry() {
    saving = false;
    long heldNanos = held.isEmpty() ? 0 : loop.clock().nanos() - held.element().sinceNanos();
    cutOff |= heldNanos >= PATIENCE.toNanos();
    stuck = heldNanos >= TROUBLE_NANOS;
    advance();
  }

  private void release(GroupPoint through, boolean acknowledged) {
    if (acknowledged) {
      onRecord.accept(through);
    }
    while (!held.isEmpty() && through.reaches(held.element().point())) {
      stuck = false;
      held.remove().released().complete(acknowledged);
    }
  }
}
