package dev.rangefence.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.control.admin.AdminMessage.Done;
import dev.rangefence.control.admin.AdminMessage.NotYet;
import dev.rangefence.control.admin.AdminMessage.Refused;
import dev.rangefence.control.admin.AdminMessage.SetController;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.controller.leader.Leader;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerMachine;
import dev.rangefence.controller.state.Effects;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.map.RangeMap;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Replica;
import dev.rangefence.store.Store;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One controller. It always keeps a replica of the ledger, runs a {@link Leader} for as long as it
 * leads, and otherwise points callers to the one that does.
 */
public final class Controller {
  /** The name of the controllers' Raft group. */
  public static final String GROUP = "controller";

  private static final Logger LOG = System.getLogger(Controller.class.getName());

  /** An admin client that hears nothing for long takes the controller for stuck. */
  private static final Duration MAX_REPLY_WAIT = Duration.ofSeconds(1);

  private final Member self;
  private final Loop loop;
  private final Store store;
  private final ControllerSettings settings;
  private final ControllerMeters meters;
  private final ControllerMachine machine = new ControllerMachine(new Succession());
  private final Replica<Command, Long> replica;
  private @Nullable Leader leader;

  /**
   * Starts a controller. Call it on {@code loop}.
   *
   * @param founders the controllers of a new cluster; empty for one that is to be added
   * @param store belongs to {@code loop}
   */
  public Controller(
      Consensus consensus,
      List<Member> founders,
      Server server,
      Loop loop,
      Store store,
      ControllerSettings settings,
      MeterRegistry registry) {
    this.self = consensus.self();
    this.loop = loop;
    this.store = store;
    this.settings = settings;
    this.meters = new ControllerMeters(registry);
    this.replica = consensus.open(GROUP, founders, machine, loop);
    server.serve(LeaseMessage.PROTOCOL, List.of(loop), this::acceptLease);
    server.answer(AdminMessage.PROTOCOL, loop, this::answerAdmin);
    loop.every(Duration.ofSeconds(1), () -> meters.update(machine.ledger(), leader));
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

  /** This replica's range map. For any thread. */
  public RangeMap map() {
    return machine.ledger().maps().map();
  }

  /** Why the cluster cannot count on this controller just now. For any thread. */
  public Optional<String> trouble() {
    return Optional.ofNullable(replica.status().trouble())
        .or(() -> Optional.of("no controller leads").filter(_ -> replica.leader().isEmpty()));
  }

  /** Lets another controller lead, if this one does. For any thread. */
  public CompletableFuture<Boolean> handOver() {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    loop.execute(() ->
        (leader == null ? completedFuture(true) : leader.abdicate()).thenAccept(done::complete));
    return done;
  }

  private Receiver<LeaseMessage> acceptLease(Link<LeaseMessage> link) {
    if (leader != null) {
      return leader.accept(link);
    }
    return (call, _) -> link.send(call, new LeaseMessage.NotLeader(leaderHint(), addresses()));
  }

  private CompletableFuture<AdminMessage> answerAdmin(Peer caller, AdminMessage request) {
    boolean looks =
        request instanceof AdminMessage.GetStatus
            || request instanceof AdminMessage.Locate
            || request instanceof AdminMessage.ListRanges;
    if (!caller.may(Right.ADMIN) && !(looks && caller.may(Right.READ))) {
      return completedFuture(
          new Refused("that needs the " + (looks ? "read" : "admin") + " right"));
    }
    if (leader == null) {
      return completedFuture(new AdminMessage.NotLeader(leaderHint(), addresses()));
    }
    CompletableFuture<AdminMessage> reply =
        request instanceof SetController change ? setController(change) : leader.handle(request);
    Timer timeout =
        loop.schedule(
            MAX_REPLY_WAIT, () -> reply.complete(new NotYet("it has not finished", !looks)));
    return reply.whenComplete((_, _) -> timeout.cancel());
  }

  private CompletableFuture<AdminMessage> setController(SetController change) {
    Member member =
        voters().stream()
            .filter(voter -> voter.address().equals(change.address()))
            .findFirst()
            .orElse(memberAt(change.address()));
    if (!change.member() && voters().equals(List.of(member))) {
      return completedFuture(new Refused("the last controller cannot be removed"));
    }
    String waiting = "waiting for the controller at " + change.address();
    return (change.member() ? replica.add(member) : replica.remove(member.name()))
        .thenApply(changed -> changed ? new Done() : new NotYet(waiting, true));
  }

  private @Nullable Address leaderHint() {
    return replica.leader().map(Member::address).orElse(null);
  }

  private List<Address> addresses() {
    return voters().stream().map(Member::address).toList();
  }

  /** Begins and ends this controller's reigns. */
  private final class Succession implements ControllerMachine.Observer {
    @Override
    public void onLead() {
      LOG.log(Level.INFO, "this controller now leads");
      leader = new Leader(self, settings, machine.ledger(), replica, loop, store, meters::moved);
    }

    @Override
    public void onApplied(Effects effects) {
      if (leader != null) {
        leader.onApplied(effects);
      }
    }

    @Override
    public void onStepDown() {
      if (leader != null) {
        LOG.log(Level.INFO, "this controller no longer leads");
        leader.close();
        leader = null;
      }
    }
  }
}
