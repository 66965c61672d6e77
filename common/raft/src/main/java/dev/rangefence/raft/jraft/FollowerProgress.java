package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import dev.rangefence.raft.LogPosition;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * How far each follower has acknowledged a leader's log. Answers come on the peer loop, and the
 * machine's loop looks for itself, since a trip to the other and back would delay every write.
 */
final class FollowerProgress {
  private final String self;
  private final Supplier<Membership> membership;

  /** The last index that each follower has acknowledged, and in which term of this leader. */
  private final Map<String, LogPosition> acknowledged = new HashMap<>();

  private LogPosition watched = LogPosition.START;
  private CompletableFuture<Void> reached = CompletableFuture.completedFuture(null);

  FollowerProgress(String self, Supplier<Membership> membership) {
    this.self = self;
    this.membership = membership;
  }

  synchronized void watch(LogPosition position, CompletableFuture<Void> onEveryVoter) {
    watched = position;
    reached = onEveryVoter;
    check();
  }

  synchronized void answered(String follower, Message request, Message response) {
    if (request instanceof AppendEntriesRequest append
        && response instanceof AppendEntriesResponse answer
        && answer.getSuccess()) {
      long index = append.getPrevLogIndex() + append.getEntriesCount();
      acknowledged.merge(follower, new LogPosition(append.getTerm(), index), LogPosition::max);
      check();
    }
  }

  private void check() {
    if (reached.isDone()) {
      return;
    }
    List<Member> voters = membership.get().voters();
    for (Member voter : voters) {
      if (!hasWatched(voter)) {
        return;
      }
    }
    if (!voters.isEmpty()) {
      reached.complete(null);
    }
  }

  private boolean hasWatched(Member voter) {
    LogPosition has = acknowledged.getOrDefault(voter.name(), LogPosition.START);
    return voter.name().equals(self)
        || (has.term() >= watched.term() && has.index() >= watched.index());
  }
}
