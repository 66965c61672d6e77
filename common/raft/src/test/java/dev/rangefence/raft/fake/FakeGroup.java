package dev.rangefence.raft.fake;

import dev.rangefence.raft.Folders;
import dev.rangefence.raft.LeaderLease;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Membership;
import dev.rangefence.raft.StateMachine;
import dev.rangefence.raft.admission.Ancestry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The truth about one group, which its replicas learn late.
 *
 * <p>The first leader is the first member, and later ones are drawn at random. A command is
 * uncommitted for a moment, or for as long as its leader has no majority. At a change of leader
 * some of the oldest uncommitted commands commit, and their submitter is left in doubt about all.
 */
public final class FakeGroup {
  /** An entry of the log. One with no command opens a term. */
  record Logged(long term, byte @Nullable [] command) {}

  record Snapshot(long index, Path folder) {}

  final FakeRaft raft;
  final List<Logged> log = new ArrayList<>();
  @Nullable Snapshot snapshot;
  @Nullable FakeReplica<?, ?> leader;
  long term;
  long lastIndexBeforeLeap;

  final String name;
  private final List<Member> voters = new ArrayList<>();
  private final Map<String, FakeReplica<?, ?>> replicas = new TreeMap<>();
  private final Deque<Logged> uncommitted = new ArrayDeque<>();
  private final Set<String> lagging = new TreeSet<>();
  private long leaderSeenNanos;
  private boolean commitsHeld;

  /** Elections whose votes do not count yet (G14). Nobody applies anything meanwhile. */
  private int successions;

  FakeGroup(FakeRaft raft, String name) {
    this.raft = raft;
    this.name = name;
    raft.loop.every(FakeRaft.ELECTION_TIMEOUT.dividedBy(5), this::tick);
  }

  /** Who really leads, whatever the replicas believe. */
  public Optional<String> leader() {
    return Optional.ofNullable(leader).map(replica -> replica.self.name());
  }

  /** Makes {@code node} the leader. A random number of the uncommitted commands commit. */
  public void elect(String node) {
    elect(node, raft.loop.random().nextInt(uncommitted.size() + 1));
  }

  /**
   * Makes {@code node} the leader, and commits the oldest {@code survivors} of the uncommitted
   * commands. The old leader does not learn of it for an election timeout.
   */
  public void elect(String node, int survivors) {
    depose();
    uncommitted.stream().limit(survivors).forEach(log::add);
    uncommitted.clear();
    leader = replicas.get(node);
    leaderSeenNanos = nanos();
    log.add(new Logged(++term, null));
    if (term > 1) {
      successions++;
      raft.loop.schedule(LeaderLease.SUCCESSION, this::succeed);
    }
    announce();
  }

  private void succeed() {
    successions--;
    announce();
  }

  /** The last committed entry. */
  public LogPoint end() {
    return new LogPoint(log.getLast().term(), log.size());
  }

  /** Puts every disk back to when the log had {@code entries}. All replicas must have crashed. */
  public void rollBack(long entries) {
    log.subList((int) entries, log.size()).clear();
    uncommitted.clear();
    snapshot = null;
    leader = null;
  }

  /** Has a retirement prove nothing of the entries so far, as after a leap of the term (G17). */
  public void leap() {
    lastIndexBeforeLeap = log.size();
  }

  /** Keeps commands uncommitted, as a slow majority would. Barriers still pass. */
  public void holdCommits(boolean held) {
    commitsHeld = held;
    raft.later(this::commit);
  }

  /** Stops {@code node} from applying, and so from starting to lead or passing a barrier. */
  public void holdApplies(String node, boolean held) {
    if (held) {
      lagging.add(node);
    } else {
      lagging.remove(node);
      announce();
    }
  }

  /** Has the leader take a snapshot. Any replica that is behind it must then restore it. */
  public void takeSnapshot() {
    leader.loop.execute(leader::takeSnapshot);
  }

  void opened(FakeReplica<?, ?> replica, List<Member> members) {
    replicas.put(replica.self.name(), replica);
    if (voters.isEmpty() && members.stream().anyMatch(m -> m.name().equals(replica.self.name()))) {
      voters.addAll(members);
    }
    raft.later(this::tick);
  }

  boolean has(LogPoint entry) {
    return entry.index() == 0
        || (entry.index() <= log.size() && log.get((int) entry.index() - 1).term() == entry.term());
  }

  /** Terms never leap here, so each is an era. */
  Ancestry ancestry() {
    Map<Long, Ancestry.Era> eras = new TreeMap<>();
    for (int index = 1; index <= log.size(); index++) {
      LogPoint entry = new LogPoint(log.get(index - 1).term(), index);
      eras.merge(
          entry.term(),
          new Ancestry.Era(entry, entry),
          (era, _) -> new Ancestry.Era(era.first(), entry));
    }
    return new Ancestry(List.copyOf(eras.values()));
  }

  Membership membership() {
    return new Membership(voters, List.of());
  }

  long nanos() {
    return raft.loop.clock().nanos();
  }

  boolean isEveryVoterLive() {
    return liveVoters().size() == voters.size();
  }

  boolean mayApply(FakeReplica<?, ?> replica) {
    String node = replica.self.name();
    return successions == 0
        && membership().hasVoter(node)
        && !raft.isIsolated(node)
        && !lagging.contains(node);
  }

  /** Whether {@code replica} really leads in {@code itsTerm}, and a majority hears it. */
  boolean confirms(FakeReplica<?, ?> replica, long itsTerm) {
    return replica.equals(leader) && itsTerm == term && leaderHasMajority();
  }

  void append(FakeReplica<?, ?> from, long itsTerm, byte[] command) {
    if (from.equals(leader) && itsTerm == term) {
      uncommitted.add(new Logged(term, command));
      raft.later(this::commit);
    }
  }

  boolean add(Member member) {
    if (!membership().hasVoter(member.name()) && reachable(member.name())) {
      voters.add(member);
    }
    return membership().hasVoter(member.name());
  }

  boolean remove(String node) {
    return voters.stream().anyMatch(voter -> !voter.name().equals(node))
        && (voters.removeIf(voter -> voter.name().equals(node)) || !membership().hasVoter(node));
  }

  boolean transfer(String node) {
    if (!membership().hasVoter(node) || !reachable(node)) {
      return false;
    }
    if (!leader.self.name().equals(node)) {
      leader.learnDeposed(term);
      elect(node, uncommitted.size());
    }
    return true;
  }

  void storeSnapshot(long index, StateMachine.SnapshotWriter writer) throws IOException {
    if (snapshot == null || index > snapshot.index()) {
      Path folder = raft.root.resolve("snapshots").resolve(name + "-" + index);
      writer.writeTo(Files.createDirectories(folder));
      if (snapshot != null) {
        Folders.delete(snapshot.folder());
      }
      snapshot = new Snapshot(index, folder);
    }
  }

  private void commit() {
    if (!commitsHeld && !uncommitted.isEmpty() && leaderHasMajority()) {
      log.addAll(uncommitted);
      leader.committed = log.size();
      uncommitted.clear();
      announce();
    }
  }

  private void announce() {
    replicas.values().forEach(replica -> raft.later(replica::wake));
  }

  private void tick() {
    if (leaderHasMajority()) {
      leaderSeenNanos = nanos();
      commit();
    } else if (leader != null && nanos() - leaderSeenNanos > FakeRaft.ELECTION_TIMEOUT.toNanos()) {
      depose();
    }
    List<String> live = liveVoters();
    if (term == 0 && !voters.isEmpty() && live.size() == voters.size()) {
      elect(live.getFirst());
    } else if (term > 0 && leader == null && 2 * live.size() > voters.size()) {
      elect(live.get(raft.loop.random().nextInt(live.size())));
    }
  }

  private void depose() {
    FakeReplica<?, ?> old = leader;
    long oldTerm = term;
    if (old != null) {
      raft.loop.schedule(FakeRaft.ELECTION_TIMEOUT, () -> old.learnDeposed(oldTerm));
    }
    leader = null;
  }

  boolean canDoWithout(String name) {
    return 2 * liveVoters().stream().filter(voter -> !voter.equals(name)).count()
        > voters.size() - 1;
  }

  boolean leaderHasMajority() {
    List<String> live = liveVoters();
    return leader != null
        && leader.alive()
        && live.contains(leader.self.name())
        && 2 * live.size() > voters.size();
  }

  private List<String> liveVoters() {
    return voters.stream().map(Member::name).filter(this::reachable).toList();
  }

  private boolean reachable(String node) {
    return replicas.containsKey(node) && replicas.get(node).alive() && !raft.isIsolated(node);
  }
}
