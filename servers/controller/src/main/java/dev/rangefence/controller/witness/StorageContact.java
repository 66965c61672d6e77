package dev.rangefence.controller.witness;

import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.core.Interval;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Knows how lately storage has shown this controller that no recovery has replaced it (I6).
 *
 * <p>Controllers that are cut off from storage cannot see a recovery's fence. So they promise terms
 * only for a while after their last question that found none, and a recovery outwaits that. The
 * fence covers every position, so any one group's answer will do.
 *
 * <p>Every controller asks, and not only the leader. A new leader thus neither waits for storage
 * nor starts the count anew. On the controller's loop.
 */
public final class StorageContact {
  /** Several of storage's elections fit in it. */
  static final Duration LASTS = Duration.ofSeconds(9);

  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Duration TICK = Duration.ofMillis(250);

  private final Clock clock;
  private final Store store;
  private final Supplier<ControllerState> state;

  /** The groups that have yet to answer a question. */
  private final Set<Integer> asked = new HashSet<>();

  /** When the last question that found no fence was sent. Either clock may have stood still. */
  private long nanos;

  private long wallMillis;
  private long lastAskedNanos;

  public StorageContact(Loop loop, Store store, Supplier<ControllerState> state) {
    this.clock = loop.clock();
    this.store = store;
    this.state = state;
    this.nanos = clock.nanos() - LASTS.toNanos();
    this.lastAskedNanos = nanos;
    loop.every(TICK, this::tick);
  }

  public boolean isRecent() {
    return clock.nanos() - nanos < LASTS.toNanos()
        && clock.wallMillis() - wallMillis < LASTS.toMillis();
  }

  /** Takes an answer with no fence, to a question that was sent at this moment. */
  void note(long sentNanos, long sentWallMillis) {
    if (sentNanos - nanos > 0) {
      nanos = sentNanos;
      wallMillis = sentWallMillis;
    }
  }

  /** A leader's own looks come each second, and so spare it these questions. */
  private void tick() {
    if (state.get().hasBegun()
        && (!isRecent()
            || (clock.nanos() - nanos >= PAUSE.toNanos()
                && clock.nanos() - lastAskedNanos >= PAUSE.toNanos()))) {
      lastAskedNanos = clock.nanos();
      store.byGroup(List.of(Interval.ALL)).forEach(share -> ask(share.getFirst().first()));
    }
  }

  private void ask(long position) {
    int group = store.groupOf(position);
    long sentNanos = clock.nanos();
    long sentWallMillis = clock.wallMillis();
    if (asked.add(group)) {
      store
          .highestTokenOfGroup(position)
          .whenComplete((found, failure) -> {
            asked.remove(group);
            if (failure == null && !found.token().isAbove(state.get().lastToken())) {
              note(sentNanos, sentWallMillis);
            }
          });
    }
  }
}
