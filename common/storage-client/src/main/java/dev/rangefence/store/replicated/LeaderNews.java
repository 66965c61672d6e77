package dev.rangefence.store.replicated;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What the stores of one process tell each other of one group's leader. In an overload one loop may
 * wait long for its next answer, while the others' show that the leader is there. And if it is not,
 * one search will do for all, until that has found something. From any thread.
 */
final class LeaderNews {
  private static final long SEARCH_PAUSE_NANOS = Duration.ofMillis(75).toNanos();

  private @Nullable LeaderPath answered;
  private long answeredNanos;
  private long searchedNanos;
  private long finds;

  LeaderNews(long nowNanos) {
    searchedNanos = nowNanos - SEARCH_PAUSE_NANOS;
  }

  synchronized void noteAnswer(LeaderPath from, long nowNanos) {
    answered = from;
    answeredNanos = nowNanos;
  }

  synchronized boolean hasAnsweredSince(LeaderPath leader, long sinceNanos) {
    return leader.equals(answered) && answeredNanos - sinceNanos > 0;
  }

  /** Says whether the caller is the one to ask the members now. */
  synchronized boolean takeTurn(long nowNanos) {
    boolean free = nowNanos - searchedNanos >= SEARCH_PAUSE_NANOS;
    searchedNanos = free ? nowNanos : searchedNanos;
    return free;
  }

  /** Some store has found a leader that it did not have. */
  synchronized void noteFind() {
    finds++;
  }

  synchronized long finds() {
    return finds;
  }
}
