package dev.rangefence.controller;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.control.admin.AdminMessage.NotYet;
import dev.rangefence.control.admin.AdminMessage.Refused;
import dev.rangefence.control.admin.AdminMessage.SetController;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.controller.leader.Adoption;
import dev.rangefence.controller.leader.Leader;
import dev.rangefence.controller.leader.LeaderTerm;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerMachine;
import dev.rangefence.controller.state.Effects;
import dev.rangefence.controller.state.Halt;
import dev.rangefence.controller.state.WitnessState;
import dev.rangefence.controller.witness.AbsentVoters;
import dev.rangefence.controller.witness.LogWitnesses;
import dev.rangefence.controller.witness.MeantCluster;
import dev.rangefence.controller.witness.SoleFounder;
import dev.rangefence.controller.witness.StorageContact;
import dev.rangefence.controller.witness.StorageSurvey;
import dev.rangefence.controller.witness.StorageWitness;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.map.RangeMap;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Membership;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.Witnesses;
import dev.rangefence.raft.admission.Ancestry;
import dev.rangefence.store.Store;
import dev.rangefence.store.directory.PlacementMessage.ControllerLog;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One controller. It always keeps a replica of the state, runs a {@link Leader} for as long as it
 * leads, and otherwise points callers to the one that does. A {@link StorageWitness} decides when
 * that leader may act (I4).
 */
public final class Controller {
  /** The name of the controllers' Raft group. */
  public static final String GROUP = "controller";

  private static final Logger LOG = System.getLogger(Controller.class.getName());

  private static final Duration WATCH_PAUSE = Duration.ofMillis(100);

  private final Member self;
  private final Loop loop;
  private final Store store;
  private final Network network;
  private final Affiliation affiliation;
  private final StorageSurvey survey;
  private final StorageContact contact;
  private final SoleFounder soleFounder;
  private final LogWitnesses logWitnesses;
  private final AbsentVoters absentVoters;
  private final Absentees absentees;
  private final ExpiredServers expired;
  private final RemovalWatch removal;
  private final Witnesses witnesses;
  private final ControllerSettings settings;
  private final ControllerMeters meters;
  private final ControllerMachine machine = new ControllerMachine(new Succession());
  private final IsolationWatch isolation = new IsolationWatch();
  private final Replica<Command, Long> replica;
  private final VoterChanges voterChanges;
  private volatile Supplier<CompletableFuture<List<String>>> outdatedNodes =
      () -> completedFuture(List.of());
  private volatile Runnable onTakingCluster = () -> {};
  private @Nullable Leader leader;
  private volatile @Nullable StorageWitness witness;

  /** This process has seen a leader at work that storage vouched for, or has been one. */
  private boolean sawVouchedLeader;

  /** Where the controller meets storage. Both belong to the controller's loop. */
  public record Storage(Store store, StorageSurvey survey) {}

  /**
   * Starts a controller. Call it on {@code loop}.
   *
   * @param founders the controllers of a new cluster; empty for one that is to be added
   * @param network its affiliation is given the id that the state has
   */
  public Controller(
      Consensus consensus,
      List<Member> founders,
      Server server,
      Network network,
      Loop loop,
      Storage storage,
      ControllerSettings settings,
      MeterRegistry registry) {
    this.self = consensus.self();
    this.loop = loop;
    this.store = storage.store();
    this.survey = storage.survey();
    this.network = network;
    this.affiliation = network.affiliation();
    this.contact = new StorageContact(loop, store, machine::state);
    this.soleFounder = new SoleFounder(survey, loop);
    this.absentVoters = new AbsentVoters(loop.clock());
    this.absentees = new Absentees(loop.clock());
    this.expired = new ExpiredServers(loop.clock());
    this.removal = new RemovalWatch(self.address(), network, loop);
    this.logWitnesses = new LogWitnesses(loop.clock());
    this.witnesses = founders.size() == 1 ? soleFounder : logWitnesses;
    affiliation.stopAdopting();
    this.settings = settings;
    this.meters = new ControllerMeters(registry);
    this.replica = consensus.open(GROUP, founders, machine, loop, witnesses);
    this.voterChanges = new VoterChanges(replica);
    server.serve(LeaseMessage.PROTOCOL, List.of(loop), this::acceptLease);
    server.answer(
        AdminMessage.PROTOCOL,
        loop,
        new AdminAccess(loop, this::isInCharge, this::checkClusterAndCarryOut)::answer);
    loop.every(Duration.ofSeconds(1), this::onSecond);
    loop.every(WATCH_PAUSE, this::watchGroup);
  }

  /**
   * What the controllers' other Raft group, placement, is to ask. It shares their disks, so with a
   * voter missing it goes on only once they do.
   */
  public Witnesses witnesses() {
    return question -> {
      if (question.occasion() == Witnesses.Occasion.UNVOUCHED && replica.leader().isEmpty()) {
        return CompletableFuture.failedFuture(new IllegalStateException("no controller leads"));
      }
      return (witnesses.equals(soleFounder) ? soleFounder : Witnesses.NONE).ask(question);
    };
  }

  /** For any thread. */
  public WitnessState witnessState() {
    return machine.state().witnessState();
  }

  /**
   * A controller is named after its first address, so that is all that anyone configures. Its
   * folder keeps that name if it moves.
   */
  public static Member memberAt(Address address) {
    return new Member("at-" + address.toString().replaceAll("[^A-Za-z0-9.-]", "_"), address);
  }

  /** The controllers that vote, as far as this one knows. For any thread. */
  public List<Member> voters() {
    return replica.membership().voters();
  }

  /** The voters, or none while this replica may be showing an outdated list. For any thread. */
  public List<Member> currentVoters() {
    return replica.status().trouble() == null ? voters() : List.of();
  }

  /** Says where to see the members of placement's group, which follow the controllers'. */
  public void watchPlacement(Supplier<Membership> members) {
    voterChanges.watchPlacement(members);
  }

  /** Says how to find the controllers and storage nodes that keep an upgrade from ending. */
  void checkReleasesWith(Supplier<CompletableFuture<List<String>>> outdated) {
    outdatedNodes = outdated;
  }

  /** Runs the task whenever this controller creates or recovers a cluster. */
  void whenTakingCluster(Runnable task) {
    onTakingCluster = task;
  }

  /** Hears what a storage node remembers, and says what it is to remember now. For any thread. */
  public ControllerLog exchangeLog(ControllerLog remembered) {
    logWitnesses.hear(new LogPoint(remembered.term(), remembered.index()));
    LogPoint applied = replica.point();
    WitnessState state = witnessState();
    return replica.leading() && state.halt() == null && state.vouchedTerm() == applied.term()
        ? new ControllerLog(applied.term(), applied.index())
        : ControllerLog.NONE;
  }

  /** See {@link dev.rangefence.placement.PlacementGate#controllersLog}. For any thread. */
  public CompletableFuture<Ancestry> ancestry() {
    return replica.status().trouble() == null
        ? replica.ancestry()
        : CompletableFuture.failedFuture(new IllegalStateException("catching up"));
  }

  /** This replica's range map. For any thread. */
  public RangeMap map() {
    return machine.state().maps().map();
  }

  /** Why the cluster cannot count on this controller just now. For any thread. */
  public Optional<String> trouble() {
    WitnessState witnessState = witnessState();
    ClusterId onDisk = affiliation.id();
    if (witnessState.cluster() != null
        && onDisk != null
        && !onDisk.equals(witnessState.cluster())) {
      return Optional.of("its folder is labelled for another cluster than its log; wipe it");
    }
    return removal
        .verdict()
        .or(() -> Optional.ofNullable(halt()).map(this::advise))
        .or(() -> Optional.ofNullable(replica.status().trouble()))
        .or(() -> Optional.of("no controller leads").filter(_ -> replica.leader().isEmpty()))
        .or(() -> Optional.ofNullable(witness).map(StorageWitness::waitingFor))
        .or(() ->
            Optional.of("there is no cluster yet: the controller at %s says what it waits for")
                .filter(_ -> onDisk == null)
                .map(text -> text.formatted(leaderHint())));
  }

  private String advise(Halt halt) {
    StorageWitness leading = witness;
    String objection = leading == null ? null : leading.databaseCheck().objection();
    return objection == null ? halt.advice() : objection;
  }

  /** Says so while the cluster answers no application (I9). For any thread. */
  Optional<String> closure() {
    return Optional.of(Loading.CLOSED).filter(_ -> machine.state().closed());
  }

  /** What of storage does not answer this controller, if it leads. For any thread. */
  public Optional<String> storageTrouble() {
    return Optional.ofNullable(witness).map(StorageWitness::trouble);
  }

  /**
   * Whether all that is wrong is that there is no cluster yet, for want of storage or of an
   * operator's word. Such a controller counts as ready, since those may come only after it is. For
   * any thread.
   */
  public boolean awaitsFirstStorage() {
    boolean founding = witnesses.equals(soleFounder) || replica.leader().isPresent();
    boolean unused =
        witnessState().cluster() == null ? affiliation.id() == null : witnessState().storageIsNew();
    return founding && unused && halt() == null;
  }

  /** Whether nothing is granted until somebody acts. For any thread. */
  boolean awaitsOperator() {
    Halt halt = halt();
    StorageWitness leading = witness;
    return halt == null ? leading != null && leading.awaitsWord() : halt != Halt.REBUILDING;
  }

  private @Nullable Halt halt() {
    return soleFounder.isHeldBack()
            && replica.leader().isEmpty()
            && witnessState().cluster() == null
        ? Halt.STATE_LOST
        : witnessState().halt();
  }

  /** Throws unless the state, and the leader's tables if it leads, are consistent. On the loop. */
  public void checkInvariants() {
    machine.state().checkInvariants();
    if (leader != null) {
      leader.checkInvariants();
    }
  }

  private void watchGroup() {
    WitnessState witnessState = witnessState();
    ClusterId cluster = witnessState.cluster();
    survey.noteOpen(cluster != null && !machine.state().closed());
    if (cluster != null && affiliation.join(cluster) && replica.leader().isPresent()) {
      sawVouchedLeader |= witnessState.vouchedTerm() == replica.status().term();
    }
    if (replica.leader().isPresent() && replica.status().trouble() == null) {
      affiliation.controllers().replace(addresses());
    }
    StorageWitness leading = witness;
    if (witnessState.halt() == null && witnessState.vouchedTerm() == replica.status().term()) {
      absentVoters.forget();
    } else if (leading != null
        && absentVoters.haveReturned()
        && witnessState.halt() == Halt.VOTER_AWAY) {
      leading.recoverUnlessReplaced();
    }
  }

  /** Lets another controller lead, if this one does. For any thread. */
  public CompletableFuture<Boolean> handOver() {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    loop.execute(() ->
        (witness == null ? completedFuture(true) : replica.handOver()).thenAccept(done::complete));
    return done;
  }

  private void onSecond() {
    meters.update(machine.state(), leader);
    isolation.onSecond(leader);
    removal.onSecond(replica.leader().isPresent(), addresses());
  }

  private Receiver<LeaseMessage> acceptLease(Link<LeaseMessage> link) {
    isolation.onReached();
    if (leader != null) {
      return leader.accept(link);
    }
    Halt halt = halt();
    LeaseMessage refusal =
        halt == null
            ? new LeaseMessage.NotLeader(leaderHint(), addresses())
            : new LeaseMessage.Halted(advise(halt));
    return (call, message) -> {
      if (message instanceof LeaseMessage.Hello hello) {
        logWitnesses.hear(new LogPoint(hello.seen().raftTerm(), hello.seen().index()));
        if (!sawVouchedLeader) {
          absentees.onGreeting(hello.self().id());
        }
      }
      StorageWitness leading = witness;
      if (!(message instanceof LeaseMessage.Acknowledged report)) {
        link.send(call, refusal);
      } else if (leading != null && halt() == Halt.REBUILDING) {
        leading.databaseCheck().hear(report.level());
      }
    };
  }

  /** Controllers that must be recovered may have no leader until they are. */
  private boolean isInCharge() {
    return witness != null || (halt() != null && leaderHint() == null);
  }

  /** Once this controller has an id, the handshake has compared the caller's with it. */
  private CompletableFuture<AdminMessage> checkClusterAndCarryOut(
      @Nullable ClusterId meant, AdminMessage request) {
    ClusterId ours = witnessState().cluster();
    if (meant == null || request.onlyLooks() || !isInCharge() || meant.equals(ours)) {
      return checkAndCarryOut(meant, request);
    } else if (ours != null) {
      return completedFuture(new Refused("this is cluster %s, not %s".formatted(ours, meant)));
    }
    return MeantCluster.objection(meant, survey)
        .thenComposeAsync(
            objection ->
                objection.isPresent()
                    ? completedFuture(new Refused(objection.get()))
                    : checkAndCarryOut(meant, request),
            loop)
        .exceptionallyAsync(
            failure -> new NotYet(String.valueOf(Causes.unwrap(failure).getMessage()), false),
            loop);
  }

  private CompletableFuture<AdminMessage> checkAndCarryOut(
      @Nullable ClusterId meant, AdminMessage request) {
    StorageWitness leading = witness;
    if (request instanceof AdminMessage.CreateHeir(boolean closed, _)) {
      return checkAndCarryOut(meant, new AdminMessage.Create(closed));
    } else if ((request instanceof AdminMessage.Create && leading != null && leading.awaitsWord())
        || (request instanceof AdminMessage.FinishUpgrade && leader != null)) {
      return outdatedNodes.get().thenComposeAsync(found -> carryOutUnless(found, request), loop);
    }
    return carryOut(meant, request);
  }

  private CompletableFuture<AdminMessage> carryOutUnless(
      List<String> objections, AdminMessage request) {
    return objections.isEmpty()
        ? carryOut(null, request)
        : completedFuture(new Refused(String.join("; ", objections)));
  }

  private CompletableFuture<AdminMessage> carryOut(
      @Nullable ClusterId meant, AdminMessage request) {
    StorageWitness leading = witness;
    Halt halt = halt();
    if (request instanceof AdminMessage.RecoverWithoutMissing) {
      if (leading != null) {
        leading.databaseCheck().consentToMissing();
      }
      return carryOut(meant, new AdminMessage.Recover(true));
    } else if (request instanceof AdminMessage.Recover(boolean confirmed)
        && (leading != null || (halt != null && leaderHint() == null))) {
      return completedFuture(recover(meant, confirmed, leading, halt));
    } else if (leading == null) {
      return completedFuture(new AdminMessage.NotLeader(leaderHint(), addresses()));
    } else if (request instanceof AdminMessage.Create word && halt == null) {
      return completedFuture(create(word, leading));
    } else if (request instanceof AdminMessage.Dispute) {
      leading.noteDispute();
      return completedFuture(new AdminMessage.Done());
    } else if (request instanceof AdminMessage.Adopt(String host)) {
      return Adoption.of(host, store, machine.state(), halt == null && !leading.awaitsWord());
    } else if (request instanceof AdminMessage.ListExpired) {
      return completedFuture(new AdminMessage.Expired(expired.list(machine.state())));
    } else if (request instanceof SetController change) {
      return voterChanges.carryOut(change);
    } else if (request instanceof AdminMessage.TakeFloor
        && leader != null
        && !leading.hasOutlastedEarlierLeases()) {
      // A tablet that needs a floor has lost the trace of any owner that was forgotten here.
      return completedFuture(new NotYet("an earlier owner may still be serving", false));
    } else if (leader != null) {
      return leader.handle(request);
    } else if (leading.awaitsWord()) {
      return completedFuture(new AdminMessage.NotCreated());
    }
    AdminMessage onLoss =
        request instanceof AdminMessage.AcceptLoss accept
            ? leading.databaseCheck().acceptLoss(accept)
            : null;
    if (onLoss != null) {
      return completedFuture(onLoss);
    }
    return completedFuture(
        halt == null
            ? new NotYet(String.valueOf(leading.waitingFor()), false)
            : new Refused(advise(halt)));
  }

  private AdminMessage create(AdminMessage.Create word, StorageWitness leading) {
    String waitingFor = leading.waitingFor();
    boolean agrees = machine.state().closed() == word.closed();
    if (leading.awaitsWord() && (agrees || witnessState().cluster() == null)) {
      leading.create(word);
      return new NotYet("the cluster is being created", true);
    } else if (waitingFor != null && !leading.awaitsWord()) {
      return new NotYet(waitingFor, false);
    }
    return agrees
        ? requireNonNull(leader).verdictOnFounding()
        : new Refused(
            "there is a cluster already, which is " + (word.closed() ? "open" : "closed"));
  }

  private AdminMessage recover(
      @Nullable ClusterId meant,
      boolean confirmed,
      @Nullable StorageWitness leading,
      @Nullable Halt halt) {
    if (halt == null) {
      String waitingFor = leading == null ? null : leading.waitingFor();
      if (leading != null && leading.awaitsWord()) {
        return new AdminMessage.NotCreated();
      } else if (waitingFor != null) {
        return new NotYet(waitingFor, false);
      }
      return confirmed
          ? requireNonNull(leader).verdictOnRecovery()
          : new Refused("the controllers agree with storage, so there is nothing to recover");
    } else if (!halt.isRecoverable()
        || (leading != null && leading.databaseCheck().refuses(confirmed))) {
      return new Refused(advise(halt));
    } else if (!confirmed) {
      return new AdminMessage.Unsound(halt == Halt.STATE_LOST);
    }
    soleFounder.allowRecovery();
    return new NotYet(leading == null ? "waiting for an election" : leading.recover(meant), true);
  }

  private @Nullable Address leaderHint() {
    return replica.leader().map(Member::address).orElse(null);
  }

  private List<Address> addresses() {
    return voters().stream().map(Member::address).toList();
  }

  /** Starts and stops the witness with this replica's lead, and the leader with storage's word. */
  private final class Succession implements ControllerMachine.Observer, StorageWitness.Listener {
    @Override
    public void onLead() {
      LOG.log(Level.INFO, "this controller now leads");
      absentVoters.onLead(replica.onEveryVoter(replica.point()));
      witness =
          new StorageWitness(
              self.address(),
              new LeaderTerm(replica, loop),
              machine.state(),
              settings,
              affiliation,
              survey,
              store,
              contact,
              this);
      // After an ordinary change of leaders, leases go on without a wait for storage. A controller
      // that has just started may be a copy whose original still runs, so it waits for storage.
      if (sawVouchedLeader && witnessState().halt() == null) {
        startLeader();
      }
    }

    @Override
    public void onSilent(List<Interval> positions) {
      if (leader != null) {
        leader.cutAround(positions);
      }
    }

    @Override
    public boolean serversReachStorage() {
      return leader != null && leader.serversReachStorage();
    }

    @Override
    public boolean missedAVoter() {
      return absentVoters.missedOne();
    }

    @Override
    public boolean needsNewMap() {
      return leader == null;
    }

    @Override
    public boolean hasSeenThemWork() {
      return sawVouchedLeader;
    }

    @Override
    public void onAgreed(ClusterId cluster, long wallMillis) {
      List<Address> some =
          addresses().stream().limit(Affiliation.SignOfLife.MAX_CONTROLLERS).toList();
      affiliation.note(cluster, new Affiliation.SignOfLife(wallMillis, some));
    }

    @Override
    public void onTakingCluster() {
      onTakingCluster.run();
    }

    @Override
    public void onVouched() {
      Leader acting = leader == null ? startLeader() : leader;
      if (!sawVouchedLeader) {
        acting.countSilences(absentees.silences());
      }
      sawVouchedLeader = true;
      acting.onVouched();
      acting.inheritAcceptedLoss(requireNonNull(witness).databaseCheck().takeAcceptance());
    }

    private Leader startLeader() {
      StorageWitness looks = requireNonNull(witness);
      leader =
          new Leader(
              self,
              settings,
              machine.state(),
              replica,
              loop,
              store,
              network,
              looks::afterNextLook,
              contact::isRecent,
              meters::moved);
      return leader;
    }

    @Override
    public void onApplied(Effects effects) {
      expired.onApplied(effects, machine.state());
      if (!effects.joined.isEmpty()) {
        isolation.onReached();
      }
      if (witnessState().halt() != null) {
        stopLeader();
      }
      if (leader != null) {
        leader.onApplied(effects);
      }
    }

    @Override
    public void onStepDown() {
      LOG.log(Level.INFO, "this controller no longer leads");
      stopLeader();
      requireNonNull(witness).close();
      witness = null;
    }

    private void stopLeader() {
      if (leader != null) {
        leader.close();
        leader = null;
      }
    }
  }
}
