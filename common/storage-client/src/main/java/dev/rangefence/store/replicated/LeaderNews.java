package dev.rangefence.store.replicated;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When each group's leader last answered any store of this process. In an overload one loop may
 * wait long for its next answer, while the others' show that the leader is there. From any thread.
 */
final class LeaderNews {
  private record Answer(LeaderPath from, long nanos) {}

  private final Map<Integer, Answer> latest = new ConcurrentHashMap<>();

  void answered(int group, LeaderPath from, long nowNanos) {
    latest.put(group, new Answer(from, nowNanos));
  }

  boolean hasAnsweredSince(int group, LeaderPath leader, long sinceNanos) {
    Answer answer = latest.get(group);
    return answer != null && answer.from().equals(leader) && answer.nanos() - sinceNanos > 0;
  }
}
