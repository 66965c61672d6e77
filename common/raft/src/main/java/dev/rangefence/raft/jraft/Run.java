package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.option.NodeOptions;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.Outcome.Reason;
import dev.rangefence.raft.admission.Admission;
import dev.rangefence.raft.admission.Gossip;
import dev.rangefence.raft.admission.Records;
import dev.rangefence.raft.admission.View;
import dev.rangefence.raft.admission.Witness;
import dev.rangefence.raft.log.SegmentLog;
import dev.rangefence.raft.snapshot.Manifest;
import dev.rangefence.raft.snapshot.Scrubber;
import dev.rangefence.raft.snapshot.Shelf;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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

  final Shelf shelf;
  final Vitals vitals;
  final LeaderTerm<C, R> leadership;
  final MachineDriver<C, R> driver;
  final ElectionPacer pacer;
  final Gate gate;
  final Witness witness;
  final Changes changes;

  private final Group<C, R> group;
  private final Surroundings around;
  private final VoteFile votes;
  private final SegmentLog log;
  private final SnapshotAdapter snapshotStorage;
  private final NodeImpl node;
  private final Errands errands;
  private final NodeOptions options;
  private final Introspection replica;
  private final Admission admission;
  private final Gossip gossip;
  private final SnapshotPolicy snapshots;
  private final Scrubber scrubber;
  private Timer ticker = Timer.NONE;
  private boolean machineOpen;
  private String reported = "";
  private volatile @Nullable String obstacle = "starting";
  private volatile boolean majorityHasRoom = true;

  /** Opens and checks the files. After this returns, {@link #stop} must be called. */
  Run(Group<C, R> group, Records records, Consumer<Throwable> faults) throws IOException {
    this.group = group;
    this.around = group.around();
    Path data = Folders.create(group.data());
    votes = new VoteFile(data.resolve("vote"), faults);
    vitals = new Vitals(votes, around, faults);
    shelf = new Shelf(data.resolve("snapshots"));
    long snapshotIndex = shelf.latest().map(Manifest::index).orElse(0L);
    log =
        new SegmentLog(
            data.resolve("log"), around.settings().segmentBytes(), snapshotIndex, around.workers());

    snapshotStorage = new SnapshotAdapter(group.name(), shelf, records, around, faults);

    node = Library.newNode(around.self().name());
    errands = new Errands(node, around.loop());
    leadership = new LeaderTerm<>(node, group.machine(), group.loop());
    driver =
        new MachineDriver<>(
            group.machine(),
            group.loop(),
            leadership,
            shelf,
            around.workers(),
            vitals.applying,
            faults);
    replica = new Introspection(group, node, log, shelf, vitals, leadership, records);
    admission = replica.admission;
    witness = new Witness(records, replica);
    gossip = new Gossip(around.loop(), records, replica, around.peersOf(group.name()));
    pacer =
        new ElectionPacer(
            node, around.loop().clock(), around.settings().electionTimeout(), this::mustNotWin);
    gate = new Gate(group.name(), node, records, admission, vitals, pacer, around);
    changes = new Changes(node, around.loop(), records, gossip, driver::followed);
    snapshots = new SnapshotPolicy(group.name(), node, shelf, driver, around);
    scrubber =
        new Scrubber(
            shelf, around.settings().scrubPause(), around.loop(), around.workers(), faults);
    options = Library.options(gate, records.founders(), around.settings());
    options.setFsm(driver);
  }

  /** Brings the machine up to the last snapshot. The replica stays silent until {@link #join}. */
  void start() throws IOException {
    options.setServiceFactory(new OpenStorage(new LogAdapter(log, vitals), votes, snapshotStorage));
    machineOpen = driver.open(group.data().resolve("machine"));
    if (!machineOpen || !node.init(options)) {
      throw new IOException("the log, the snapshot and the machine's files do not fit together");
    }
  }

  /** Starts to talk to peers. Call it on the peer loop. */
  void join() {
    admission.start();
    gossip.start();
    scrubber.start();
    ticker = around.loop().every(TICK, this::tick);
    tick();
  }

  /** Blocks until nothing of this run touches the disk or the machine any more. */
  void stop() throws InterruptedException {
    CompletableFuture.runAsync(this::leave, around.loop()).join();
    CompletableFuture.runAsync(leadership::end, group.loop()).join();
    errands.moveTo(around.workers());
    node.shutdown();
    node.join();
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
  Optional<Reason> refusal() {
    if (!leadership.leading()) {
      return Optional.of(Reason.NOT_LEADER);
    } else if (around.disk().low() || !majorityHasRoom) {
      return Optional.of(Reason.DISK_FULL);
    }
    return vitals.responsive() ? Optional.empty() : Optional.of(Reason.BUSY);
  }

  @Nullable String trouble() {
    if (around.disk().low()) {
      return "the disk is full";
    }
    return vitals.responsive() ? obstacle : "the disk has stalled";
  }

  private void tick() {
    vitals.catchUp.check(leadership.leading(), replica.appliedIndex());
    obstacle =
        admission.mayStand() && !vitals.catchUp.done() ? "catching up" : admission.obstacle();
    report();
    changes.refresh();
    snapshots.tick();
    if (admission.mayFollow()) {
      pacer.tick();
    }
    if (leadership.leading()) {
      watchDisks();
    }
  }

  private boolean mustNotWin() {
    return !admission.mayStand() && Changes.votersOf(node).equals(List.of(around.self().name()));
  }

  /** Logs each change of state that an operator would want to trace. */
  private void report() {
    String state = trouble();
    if (state == null) {
      state =
          leadership.leading()
              ? "leading"
              : driver.followed().map(name -> "following " + name).orElse("without a leader");
    }
    if (!state.equals(reported)) {
      reported = state;
      LOG.log(Level.INFO, "group " + group.name() + ", term " + vitals.term() + ": " + state);
    }
  }

  /** A leader refuses what a majority could not store, and makes way if only its disk is full. */
  private void watchDisks() {
    List<String> voters = Changes.votersOf(node);
    long full =
        voters.stream().flatMap(name -> gossip.viewOf(name).stream()).filter(View::full).count();
    majorityHasRoom = 2 * (voters.size() - full) > voters.size();
    if (around.disk().low()
        && 2 * voters.stream().filter(changes::canLead).count() > voters.size()) {
      voters.stream().filter(changes::canLead).findFirst().ifPresent(changes::transfer);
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
