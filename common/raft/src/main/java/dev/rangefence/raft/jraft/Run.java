package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.option.NodeOptions;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Outcome.Reason;
import dev.rangefence.raft.admission.Admission;
import dev.rangefence.raft.admission.Ancestry;
import dev.rangefence.raft.admission.Gossip;
import dev.rangefence.raft.admission.Inquiry;
import dev.rangefence.raft.admission.Report;
import dev.rangefence.raft.admission.Roster;
import dev.rangefence.raft.log.SegmentLog;
import dev.rangefence.raft.snapshot.Manifest;
import dev.rangefence.raft.snapshot.Scrubber;
import dev.rangefence.raft.snapshot.Shelf;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One life of a replica, from opening its files to a fault or a close: a JRaft node and the parts
 * around it. Nothing in it is repaired. The {@link Supervisor} starts another run instead.
 */
final class Run<C, R> {
  private static final Logger LOG = System.getLogger(Run.class.getName());
  private static final Duration TICK = Duration.ofMillis(50);
  private static final int TICKS_PER_REVIEW = 10;
  private static final String SHORT_LOG =
      "waiting for a peer with more of the log, which ends here before the data does: start the"
          + " group's voters";

  final Shelf shelf;
  final Vitals vitals;
  final LeaderTerm<C, R> leaderTerm;
  final MachineDriver<C, R> driver;
  final ElectionPacer pacer;
  final Gate gate;
  final Admission admission;
  final Changes changes;
  final VoterProgress progress;
  final SlowLinks slowLinks;
  final AcknowledgedFile acknowledged;

  private final Group<C, R> group;
  private final NodeContext context;
  private final VoteFile votes;

  private final SegmentLog log;
  private final LogAdapter logStorage;
  private final SnapshotAdapter snapshotStorage;
  private final NodeImpl node;
  private final TaskExecutor tasks;
  private final NodeOptions options;
  private final NodeView replica;
  private final Gossip gossip;
  private final SnapshotPolicy snapshots;
  private final Scrubber scrubber;
  private final FullDisks fullDisks;
  private final ForkCheck forks;
  private final boolean rebuilt;
  private Timer ticker = Timer.NONE;
  private boolean machineOpen;
  private long ticks;
  private String reported = "";
  private volatile @Nullable String obstacle = "starting";

  /**
   * Opens and checks the files. After this returns, {@link #stop} must be called.
   *
   * @param rebuilt whether the machine's files have just been dropped because of a fork
   */
  Run(Group<C, R> group, Roster roster, boolean rebuilt, Consumer<Throwable> faults)
      throws IOException {
    this.group = group;
    this.rebuilt = rebuilt;
    this.context = group.context();
    Path data = Folders.create(group.data());
    votes = new VoteFile(data.resolve("vote"), this::mayVoteFor, faults);
    acknowledged = new AcknowledgedFile(data, context.workers());
    vitals = new Vitals(votes, context, faults);
    shelf = new Shelf(data.resolve("snapshots"), group.machine().fileCheck());
    long snapshotIndex = shelf.latest().map(Manifest::index).orElse(0L);
    log =
        new SegmentLog(
            data.resolve("log"),
            context.settings().segmentBytes(),
            snapshotIndex,
            context.workers());

    progress = new VoterProgress(context.self().name());
    logStorage = new LogAdapter(log, vitals, progress);
    CopySource source = new CopySource(group.name(), roster, context, () -> last().index());
    snapshotStorage = new SnapshotAdapter(group.name(), shelf, source, roster, context, faults);

    node = Library.newNode(context.self().name());
    tasks = new TaskExecutor(node, context.loop());
    leaderTerm = new LeaderTerm<>(node, group.machine(), group.loop(), context.loop(), vitals);
    driver =
        new MachineDriver<>(
            group.machine(),
            group.loop(),
            leaderTerm,
            shelf,
            new StoredAncestry(shelf, log),
            context.workers(),
            vitals.applying,
            faults);
    pacer =
        new ElectionPacer(node, context.self().name(), TICK, context.settings().electionTimeout());
    replica =
        new NodeView(group, node, log, shelf, acknowledged, vitals, leaderTerm, pacer, roster);
    admission = replica.admission;
    gossip = new Gossip(context.loop(), roster, replica, context.peersOf(group.name()));
    forks =
        new ForkCheck(
            log,
            shelf,
            () -> Math.max(node.getLastCommittedIndex(), driver.appliedIndex()),
            this::onFork);
    changes =
        new Changes(node, context.loop(), roster, gossip, logStorage, progress, driver::followed);
    fullDisks = new FullDisks(context, gossip, changes, replica::prove);
    gate =
        new Gate(
            group.name(),
            node,
            roster,
            admission,
            vitals,
            pacer,
            forks,
            progress,
            new ReadAhead(logStorage, context.loop(), context.workers()),
            source,
            changes,
            fullDisks,
            context);
    snapshots =
        new SnapshotPolicy(
            group,
            node,
            shelf,
            log,
            driver,
            vitals.logLimit,
            new Stragglers(gossip, changes::membership, progress, context.loop().clock()));
    scrubber =
        new Scrubber(
            shelf, context.settings().scrubPause(), context.loop(), context.workers(), faults);
    slowLinks = new SlowLinks(group.name(), gossip, changes, replica, vitals, context);
    options = Library.options(gate, roster.founders(), context.settings());
    options.setFsm(driver);
  }

  /** Brings the machine up to the last snapshot. The replica stays silent until {@link #join}. */
  void start() throws IOException {
    options.setServiceFactory(new OpenStorage(logStorage, votes, snapshotStorage));
    machineOpen = driver.open(group.machineFolder());

    if (!machineOpen || !node.init(options)) {
      throw new IOException("the log, the snapshot and the machine's files do not fit together");
    }
    forks.noteMachineAt(driver.appliedIndex());
  }

  /** Starts to talk to peers. Call it on the peer loop. */
  void join() {
    admission.start();
    gossip.start();
    scrubber.start();
    ticker = context.loop().every(TICK, this::tick);
    tick();
  }

  /** Blocks until nothing of this run touches the disk or the machine any more. */
  void stop() throws InterruptedException {
    CompletableFuture.runAsync(this::leave, context.loop()).join();
    CompletableFuture.runAsync(leaderTerm::end, group.loop()).join();
    tasks.moveTo(context.workers());
    node.shutdown();
    node.join();
    acknowledged.close();
    try {
      log.close();
    } catch (IOException e) {
      vitals.fail(e);
    }
    if (machineOpen) {
      CompletableFuture.runAsync(group.machine()::close, group.loop()).join();
    }
  }

  /** Why a command would be refused now. */
  Optional<Reason> refusal(boolean needsRoom) {
    if (!leaderTerm.leading() || vitals.makingWay) {
      return Optional.of(Reason.NOT_LEADER);
    }
    return vitals.responsive() ? fullDisks.refusal(needsRoom) : Optional.of(Reason.BUSY);
  }

  /** Call it on the peer loop. */
  CompletableFuture<Optional<Report>> answer(Inquiry inquiry) {
    gossip.noteDialled();
    return admission.answer(inquiry);
  }

  /** Call it on the peer loop. */
  void lostConnectionFrom(String peer) {
    pacer.lostConnectionFrom(peer);
    gossip.forget(peer);
    fullDisks.tick(leaderTerm.leading());
  }

  /** Within one term, all that comes before an acknowledged entry is as safe as that. */
  void noteAcknowledged(LogPoint entry) {
    LogPoint last = log.last();
    if (last.term() == entry.term()) {
      acknowledged.note(last.reaches(entry) ? entry : last);
    }
  }

  Ancestry ancestry() {
    return replica.ancestry();
  }

  /** See {@link CopySource}. Call it on the peer loop. */
  Optional<Manifest> lendIfLevelIn(long term) {
    return mayStand() && vitals.responsive() && last().term() == term
        ? shelf.lendWhileAsked()
        : Optional.empty();
  }

  /** Whether the machine's files could be made again with every acknowledged entry. */
  boolean logIsWhole() {
    return forks.snapshotEnd().max(log.last()).reaches(acknowledged.point());
  }

  LogPoint last() {
    return replica.state().last();
  }

  @Nullable String trouble() {
    if (context.disk().low()) {
      return "the disk is full";
    }
    if (!vitals.responsive()) {
      return vitals.diskKeepsUp() ? "a thread of the node hangs" : "the disk has stalled";
    }
    String handicap = vitals.handicap;
    if (handicap != null) {
      return handicap;
    }
    return obstacle != null ? obstacle : snapshots.trouble();
  }

  private void tick() {
    vitals.catchUp.check(leaderTerm.leading(), replica.appliedIndex());
    obstacle =
        admission.mayStand() && !vitals.catchUp.done() ? "catching up" : admission.obstacle();
    changes.refresh();
    if (admission.mayStand() && forks.isMachineAhead() && driver.followed().isEmpty()) {
      obstacle = SHORT_LOG;
      if (!rebuilt && changes.everyPeerIs(peer -> forks.endsBeforeTheMachine(peer.last()))) {
        vitals.fail(new ForkException()); // The witnesses have let the group go on without them.
      }
    }
    report();
    acknowledged.storeIfDue();
    snapshots.tick();
    pacer.allowElections(mayStand());
    if (gossip.cannotBeDialled() && (leaderTerm.leading() || gossip.somePeerLeads())) {
      pacer.precedence.goLast();
    }
    if (admission.mayFollow()) {
      pacer.tick();
    }
    slowLinks.tick(leaderTerm.leading(), driver.followed().isPresent());
    fullDisks.tick(leaderTerm.leading());
    if (++ticks % TICKS_PER_REVIEW == 0) {
      review();
    }
  }

  /** Raft keeps any leader that sends heartbeats, so the replica judges itself by its work. */
  private void review() {
    if (!vitals.probing.isRunning()) {
      vitals.probing.start();
      group.loop().execute(vitals.probing::stop);
    }
    if (gossip.cannotBeDialled()) {
      vitals.handicap =
          "its peers cannot reach it at %s: check the firewall, and its 'advertise'"
              .formatted(context.self().address());
    } else {
      vitals.handicap = group.machine().readsHang() ? "reads from the disk hang" : null;
    }
    if (vitals.handicap != null && leaderTerm.leading()) {
      changes.makeWay();
    }
  }

  private void onFork(long term) {
    if (rebuilt && !vitals.catchUp.done()) {
      admission.noteFork(term);
    } else {
      vitals.fail(new ForkException());
    }
  }

  private boolean mayVoteFor(String candidate) {
    return mayStand() || !candidate.equals(context.self().name());
  }

  private boolean mayStand() {
    return admission.mayStand() && !forks.isMachineAhead();
  }

  /** Logs each change of state that an operator would want to trace. */
  private void report() {
    String state = vitals.makingWay ? "making way, as its links to its peers are slow" : trouble();
    if (state == null) {
      state =
          leaderTerm.leading()
              ? "leading"
              : driver.followed().map(name -> "following " + name).orElse("without a leader");
    }
    if (!state.equals(reported)) {
      reported = state;
      LOG.log(Level.INFO, "group " + group.name() + ", term " + vitals.term() + ": " + state);
    }
  }

  private void leave() {
    ticker.cancel();
    gossip.stop();
    scrubber.stop();
    admission.stop();
    gate.close();
  }
}
