package dev.rangefence.raft.fake;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.Disposal;
import dev.rangefence.raft.Entry;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.LeaderLease;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Membership;
import dev.rangefence.raft.Outcome;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.ReplicaStatus;
import dev.rangefence.raft.StateMachine;
import dev.rangefence.raft.admission.Ancestry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** What one replica believes, and the calls that it makes to its machine. */
final class FakeReplica<C, R> implements Replica<C, R> {
  private record Barrier(long index, LeaderLease.Start start, CompletableFuture<Boolean> result) {}

  private record Submitted<R>(LeaderLease.Start start, CompletableFuture<Outcome<R>> outcome) {}

  private interface Step {
    void run() throws IOException;
  }

  final Member self;
  final Loop loop;

  /** The end of the log when this replica last committed something as its leader. */
  long committed;

  private final FakeGroup group;
  private final FakeNode node;
  private final LeaderLease lease;
  private final StateMachine<C, R> machine;
  private final Path folder;
  private final Timer heartbeat;
  private final Deque<Submitted<R>> submitted = new ArrayDeque<>();
  private final List<Barrier> confirmed = new ArrayList<>();
  private Optional<Member> leaderHint = Optional.empty();
  private CompletableFuture<Void> onEveryVoter = new CompletableFuture<>();
  private long seenNanos;
  private long point;
  private long skipThrough;
  private long leadingTerm;
  private boolean opened;
  private boolean dead;

  FakeReplica(FakeGroup group, FakeNode node, StateMachine<C, R> machine, Loop loop, Path folder) {
    this.group = group;
    this.node = node;
    this.self = node.self;
    this.machine = machine;
    this.loop = loop;
    this.folder = folder;
    this.lease = new LeaderLease(loop.clock(), this::barrier);
    seenNanos = group.nanos();
    heartbeat = loop.every(FakeRaft.ELECTION_TIMEOUT.dividedBy(5), () -> run(this::catchUp));
    post(this::openMachine);
  }

  @Override
  public boolean leading() {
    return leadingTerm != 0;
  }

  @Override
  public Optional<Member> leader() {
    return leading() ? Optional.of(self) : leaderHint;
  }

  @Override
  public CompletableFuture<Outcome<R>> submit(C command) {
    CompletableFuture<Outcome<R>> outcome = new CompletableFuture<>();
    if (leading()) {
      submitted.add(new Submitted<>(lease.start(), outcome));
      group.append(this, leadingTerm, machine.codec().encode(command));
    } else {
      loop.execute(() -> outcome.complete(new Outcome.Refused<>(Outcome.Reason.NOT_LEADER)));
    }
    post(() -> {
      if (leading()) {
        var _ = machine.prepare(command); // No apply waits for it here, so they race.
      }
    });
    return outcome;
  }

  @Override
  public CompletableFuture<Boolean> barrier() {
    Barrier barrier = new Barrier(group.log.size(), lease.start(), new CompletableFuture<>());
    long term = leadingTerm;
    // The answer may be stale by the time that the loop gets to it, as a real one may.
    group.raft.later(() -> {
      boolean leads = group.confirms(this, term);
      group.raft.later(() ->
          post(() -> {
            if (leads && leadingTerm == term) {
              confirmed.add(barrier);
              catchUp();
            } else {
              barrier.result().complete(false);
            }
          }));
    });
    return barrier.result();
  }

  @Override
  public boolean leadsByLease() {
    return leading() && point >= committed && lease.use();
  }

  @Override
  public LogPoint point() {
    return point == 0 ? LogPoint.START : new LogPoint(group.log.get((int) point - 1).term(), point);
  }

  @Override
  public CompletableFuture<Void> onEveryVoter(LogPoint entry) {
    onEveryVoter = new CompletableFuture<>();
    group.raft.later(this::wake);
    return onEveryVoter;
  }

  @Override
  public void locate(List<Member> peers) {
    // Replicas here need no addresses.
  }

  /** A fake group keeps its founders itself, so no crash can lose them. */
  @Override
  public void nameFounders(List<Member> founders) {}

  @Override
  public void notePromise(long term) {
    // No replica here asks for one.
  }

  @Override
  public void noteAcknowledged(LogPoint point) {
    node.acknowledged.merge(group.name, point, LogPoint::max);
  }

  @Override
  public CompletableFuture<Optional<LogPoint>> remind(String node, LogPoint entry) {
    return CompletableFuture.completedFuture(Optional.of(point()).filter(it -> it.reaches(entry)));
  }

  @Override
  public boolean isDisputed() {
    return false;
  }

  @Override
  public boolean hasMetNamesake() {
    return false;
  }

  @Override
  public CompletableFuture<Disposal> disposal(long retiredTerm) {
    LogPoint entry = acknowledged().join();
    boolean dropped = group.leaderHasMajority() && !membership().hasVoter(self.name());
    boolean givenAway = retiredTerm != 0 && entry.index() > group.lastIndexBeforeLeap;
    boolean proven = entry.index() == 0 || ((dropped || givenAway) && group.has(entry));
    return CompletableFuture.completedFuture(proven ? Disposal.DELETE : Disposal.KEEP);
  }

  @Override
  public CompletableFuture<LogPoint> acknowledged() {
    return CompletableFuture.completedFuture(
        node.acknowledged.getOrDefault(group.name, LogPoint.START));
  }

  @Override
  public CompletableFuture<Ancestry> ancestry() {
    return CompletableFuture.completedFuture(group.ancestry());
  }

  @Override
  public Membership membership() {
    return group.membership();
  }

  @Override
  public CompletableFuture<Boolean> add(Member member) {
    return asLeader(() -> group.add(member));
  }

  @Override
  public CompletableFuture<Boolean> swap(String leaving, Member member) {
    return leaving.equals(self.name())
        ? remove(leaving)
        : asLeader(() ->
            membership().hasVoter(member.name()) || (group.add(member) && group.remove(leaving)));
  }

  @Override
  public CompletableFuture<Boolean> remove(String name) {
    return name.equals(self.name())
        ? handOver().thenApplyAsync(_ -> false, loop)
        : asLeader(() -> group.remove(name));
  }

  @Override
  public CompletableFuture<Boolean> canDoWithout(String name) {
    return asLeader(() -> group.canDoWithout(name));
  }

  @Override
  public CompletableFuture<Boolean> transferLeadership(String name) {
    return asLeader(() -> group.transfer(name));
  }

  @Override
  public void reportDamage(Throwable evidence) {
    post(() -> {
      stepDown();
      if (equals(group.leader)) {
        group.leader = null;
      }
      machine.close();
      Folders.delete(folder);
      openMachine();
    });
  }

  @Override
  public ReplicaStatus status() {
    return new ReplicaStatus(group.term, point, point == 0 ? "catching up" : null);
  }

  boolean alive() {
    return !dead && group.nanos() - seenNanos < FakeRaft.ELECTION_TIMEOUT.toNanos();
  }

  void wake() {
    post(this::catchUp);
  }

  void learnDeposed(long term) {
    post(() -> {
      if (leadingTerm == term) {
        stepDown();
      }
    });
  }

  void takeSnapshot() {
    run(() -> {
      if (point >= skipThrough) {
        group.storeSnapshot(point, target -> machine.snapshot().writeTo(target));
      }
    });
  }

  void close() {
    stepDown();
    crash();
  }

  void crash() {
    dead = true;
    leadingTerm = 0;
    heartbeat.cancel();
    if (opened) {
      machine.close();
    }
  }

  private CompletableFuture<Boolean> asLeader(BooleanSupplier change) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    long term = leadingTerm;
    group.raft.later(() -> {
      boolean done = group.confirms(this, term) && change.getAsBoolean();
      post(() -> result.complete(done));
    });
    return result;
  }

  private void openMachine() throws IOException {
    machine.open(Files.createDirectories(folder));
    opened = true;
    skipThrough = machine.appliedIndex();
    point = 0;
  }

  private void catchUp() throws IOException {
    seenNanos = group.nanos();
    if (!group.mayApply(this)) {
      return;
    }
    // A replica may go on naming a dead leader, but cannot come to hear of one.
    leaderHint =
        Optional.ofNullable(group.leader)
            .filter(leader -> !leader.dead || leaderHint.isPresent())
            .map(leader -> leader.self);
    FakeGroup.Snapshot snapshot = group.snapshot;
    if (snapshot != null && point < snapshot.index()) {
      stepDown();
      if (skipThrough < snapshot.index()) {
        machine.restore(snapshot.folder());
        skipThrough = machine.appliedIndex();
      }
      point = snapshot.index();
    }
    while (point < group.log.size() && !dead) {
      applyNext();
    }
    for (Barrier barrier : List.copyOf(confirmed)) {
      if (barrier.index() <= point && confirmed.remove(barrier)) {
        lease.prove(barrier.start());
        barrier.result().complete(true);
      }
    }
    if (leading() && group.isEveryVoterLive()) {
      onEveryVoter.complete(null);
    }
    long sinceSnapshot = point - (snapshot == null ? 0 : snapshot.index());
    if (leading() && equals(group.leader) && sinceSnapshot >= group.raft.snapshotEvery) {
      takeSnapshot();
    }
  }

  /** Applies the entry that opens a term, or a batch of one term's commands. */
  private void applyNext() throws IOException {
    FakeGroup.Logged first = group.log.get((int) point);
    if (first.command() == null) {
      point++;
      stepDown();
      if (first.term() == group.term && equals(group.leader)) {
        leadingTerm = first.term();
        machine.onLead();
      }
      return;
    }
    if (first.term() != group.term && loop.random().nextBoolean()) {
      stepDown();
    }
    List<Entry<C>> batch = new ArrayList<>();
    while (point < group.log.size() && group.log.get((int) point).command() != null) {
      byte[] command = group.log.get((int) point++).command();
      if (point > skipThrough) {
        batch.add(new Entry<>(point, machine.codec().decode(command)));
      }
    }
    List<R> results = batch.isEmpty() ? List.of() : machine.apply(batch);
    for (R result : results) {
      if (first.term() == leadingTerm) {
        Submitted<R> oldest = submitted.remove();
        lease.prove(oldest.start());
        oldest.outcome().complete(new Outcome.Applied<>(result));
      }
    }
  }

  private void stepDown() {
    if (leading()) {
      leadingTerm = 0;
      lease.end();
      leaderHint = Optional.empty();
      machine.onStepDown();
      while (!submitted.isEmpty()) {
        submitted.remove().outcome().complete(new Outcome.InDoubt<>());
      }
      while (!confirmed.isEmpty()) {
        confirmed.removeFirst().result().complete(false);
      }
    }
  }

  private void post(Step step) {
    loop.execute(() -> run(step));
  }

  private void run(Step step) {
    try {
      if (!dead) {
        step.run();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
