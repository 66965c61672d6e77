package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import dev.rangefence.raft.LogPoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * How far a leader's log is on each voter's disk (G11). That includes the leader's own, which JRaft
 * does not wait for once enough followers have an entry. Any thread may call, since a trip to
 * another and back would delay every write.
 */
final class VoterProgress {
  private final String self;

  /** The last index that each has stored, and in which term of this leader. */
  private final Map<String, LogPoint> stored = new HashMap<>();

  private List<String> voters = List.of();
  private List<String> logged = List.of();
  private LogPoint watched = LogPoint.START;
  private CompletableFuture<Void> reached = CompletableFuture.completedFuture(null);

  VoterProgress(String self) {
    this.self = self;
  }

  /** By name, since a voter counts even while its address is unknown. */
  synchronized void setVoters(List<String> names) {
    voters = names;
    check();
  }

  /** Those whom the log's last configuration names count too, in both halves of a joint one. */
  synchronized void setLogged(List<String> names) {
    logged = names;
    check();
  }

  synchronized void watch(LogPoint point, CompletableFuture<Void> onEveryVoter) {
    watched = point;
    reached = onEveryVoter;
    check();
  }

  void storedHere(LogPoint last) {
    note(self, last);
  }

  void answered(String follower, Message request, Message response) {
    if (request instanceof AppendEntriesRequest append
        && response instanceof AppendEntriesResponse answer
        && answer.getSuccess()) {
      long index = append.getPrevLogIndex() + append.getEntriesCount();
      note(follower, new LogPoint(append.getTerm(), index));
    }
  }

  /** The last index that {@code follower} has told this leader it has, or 0. */
  synchronized long storedBy(String follower) {
    return stored.getOrDefault(follower, LogPoint.START).index();
  }

  private synchronized void note(String voter, LogPoint point) {
    stored.merge(voter, point, LogPoint::max);
    check();
  }

  private void check() {
    if (!reached.isDone()
        && !voters.isEmpty()
        && voters.stream().allMatch(this::hasWatched)
        && logged.stream().allMatch(this::hasWatched)) {
      reached.complete(null);
    }
  }

  private boolean hasWatched(String voter) {
    LogPoint has = stored.getOrDefault(voter, LogPoint.START);
    return has.term() >= watched.term() && has.index() >= watched.index();
  }
}
