package dev.rangefence.raft.jraft;

import dev.rangefence.raft.Disposal;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Membership;
import dev.rangefence.raft.Outcome;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.ReplicaStatus;
import dev.rangefence.raft.admission.Ancestry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A replica as its user holds it, across all of its runs. */
final class JRaftReplica<C, R> implements Replica<C, R> {
  private final Group<C, R> group;
  private final Supervisor<C, R> supervisor;

  JRaftReplica(Group<C, R> group, Supervisor<C, R> supervisor) {
    this.group = group;
    this.supervisor = supervisor;
  }

  @Override
  public boolean leading() {
    Run<C, R> run = supervisor.run();
    return run != null && run.leaderTerm.leading();
  }

  @Override
  public Optional<Member> leader() {
    return leading()
        ? Optional.of(group.context().self())
        : run().flatMap(run -> run.driver.followed()).flatMap(supervisor::find);
  }

  @Override
  public CompletableFuture<Outcome<R>> submit(C command) {
    Run<C, R> run = supervisor.run();
    if (run == null) {
      return LeaderTerm.later(group.loop(), new Outcome.Refused<>(Outcome.Reason.NOT_LEADER));
    }
    Optional<Outcome.Reason> refusal = run.refusal(group.machine().needsRoom(command));
    return refusal.isPresent()
        ? LeaderTerm.later(group.loop(), new Outcome.Refused<>(refusal.get()))
        : run.leaderTerm.submit(command);
  }

  @Override
  public CompletableFuture<Boolean> barrier() {
    Run<C, R> run = supervisor.run();
    return run != null && run.leaderTerm.leading() && run.vitals.responsive()
        ? run.leaderTerm.barrier()
        : LeaderTerm.later(group.loop(), false);
  }

  @Override
  public boolean leadsByLease() {
    Run<C, R> run = supervisor.run();
    return run != null && run.vitals.responsive() && run.leaderTerm.leadsByLease();
  }

  @Override
  public LogPoint point() {
    return supervisor.point();
  }

  @Override
  public CompletableFuture<Void> onEveryVoter(LogPoint point) {
    CompletableFuture<Void> reached = new CompletableFuture<>();
    CompletableFuture<Void> onLoop = reached.thenRunAsync(() -> {}, group.loop());
    run().ifPresent(run -> run.progress.watch(point, reached));
    return onLoop;
  }

  @Override
  public void locate(List<Member> peers) {
    supervisor.locate(peers);
  }

  @Override
  public void nameFounders(List<Member> founders) {
    supervisor.nameFounders(founders);
  }

  @Override
  public void notePromise(long term) {
    run()
        .filter(run -> run.leaderTerm.leading())
        .ifPresent(run -> group.context().loop().execute(() -> run.admission.noteTerm(term)));
  }

  @Override
  public void noteAcknowledged(LogPoint point) {
    run().ifPresent(run -> run.noteAcknowledged(point));
  }

  @Override
  public CompletableFuture<Optional<LogPoint>> remind(String node, LogPoint entry) {
    return CompletableFuture.supplyAsync(
        () -> run().flatMap(run -> run.admission.remind(node, entry)), group.context().loop());
  }

  @Override
  public boolean isDisputed() {
    return run().filter(run -> run.admission.isDisputed()).isPresent();
  }

  @Override
  public boolean hasMetNamesake() {
    return run().filter(run -> run.admission.hasMetNamesake()).isPresent();
  }

  @Override
  public CompletableFuture<Disposal> disposal(long retiredTerm) {
    return supervisor.custody().disposal(retiredTerm);
  }

  @Override
  public CompletableFuture<LogPoint> acknowledged() {
    return supervisor.custody().read().thenApply(entry -> entry.orElse(LogPoint.START));
  }

  @Override
  public CompletableFuture<Ancestry> ancestry() {
    return CompletableFuture.supplyAsync(
        () -> run().map(Run::ancestry).orElse(Ancestry.NONE), group.context().loop());
  }

  @Override
  public Membership membership() {
    return run().map(run -> run.changes.membership()).orElse(new Membership(List.of(), List.of()));
  }

  @Override
  public List<String> voterNames() {
    return run().map(run -> run.changes.voterNames()).orElse(List.of());
  }

  @Override
  public CompletableFuture<Boolean> add(Member member) {
    return change(changes -> changes.add(member, null));
  }

  @Override
  public CompletableFuture<Boolean> swap(String leaving, Member member) {
    return leaving.equals(group.context().self().name())
        ? remove(leaving)
        : change(changes -> changes.add(member, leaving));
  }

  @Override
  public CompletableFuture<Boolean> remove(String name) {
    return name.equals(group.context().self().name())
        ? handOver().thenApplyAsync(_ -> false, group.loop())
        : change(changes -> changes.remove(name));
  }

  @Override
  public CompletableFuture<Boolean> canDoWithout(String name) {
    return change(changes -> CompletableFuture.completedFuture(changes.canDoWithout(name)));
  }

  @Override
  public CompletableFuture<Boolean> transferLeadership(String name) {
    return change(changes -> changes.transfer(name));
  }

  @Override
  public void reportDamage(Throwable evidence) {
    supervisor.reportDamage(evidence);
  }

  @Override
  public ReplicaStatus status() {
    return run()
        .map(run -> new ReplicaStatus(run.vitals.term(), run.driver.appliedIndex(), run.trouble()))
        .orElse(new ReplicaStatus(ReplicaStatus.UNKNOWN_TERM, 0, supervisor.whyDown()));
  }

  private CompletableFuture<Boolean> change(Function<Changes, CompletableFuture<Boolean>> change) {
    Run<C, R> run = supervisor.run();
    if (run == null || !run.leaderTerm.leading()) {
      return LeaderTerm.later(group.loop(), false);
    }
    return CompletableFuture.supplyAsync(() -> change.apply(run.changes), group.context().loop())
        .thenCompose(Function.identity())
        .handleAsync((done, failure) -> failure == null && done, group.loop());
  }

  private Optional<Run<C, R>> run() {
    return Optional.ofNullable(supervisor.run());
  }
}
