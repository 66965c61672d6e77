package dev.rangefence.controller.leader;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.control.admin.AdminMessage.NotYet;
import dev.rangefence.control.lease.Claim;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.control.lease.LeaseMessage.Renew;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Effects;
import dev.rangefence.controller.state.Range;
import dev.rangefence.core.Token;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Replica;
import dev.rangefence.store.Store;
import dev.rangefence.store.history.RestorableStore;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The leading controller, for one reign. It joins the parts, each of which reads the ledger, acts
 * through the log, and hears of every applied command in order. One loop runs them all.
 */
public final class Leader {

  final Member self;
  final ControllerSettings settings;
  final ControllerState ledger;
  final LeaderTerm reign;
  final Leases leases;
  final MapFeed mapFeed;
  final Fencer fencer;
  final Mover mover;
  final Fitness fitness;
  final Loads loads;
  final PinnedRanges pins;
  final Spreader spreader;
  final Reports reports;

  /** Null on Rangefence's own storage. */
  @Nullable HistoryJudge history;

  private final Store store;
  private final Consumer<Runnable> afterNextLook;
  private boolean vouched;
  private final StorageMarker marker;
  private boolean renumbering;

  private final AdminRequests desk;
  private final Set<Link<LeaseMessage>> links = new LinkedHashSet<>();

  /**
   * Starts to lead. Until {@link #onVouched}, it only renews leases that have never lapsed (I4).
   *
   * @param ledger must hold all that earlier leaders committed (L3)
   * @param afterNextLook runs a task once storage has vouched anew
   * @param movedInNanos hears how long each move took that an operator asked for
   */
  public Leader(
      Member self,
      ControllerSettings settings,
      ControllerState ledger,
      Replica<Command, Long> replica,
      Loop loop,
      Store store,
      Consumer<Runnable> afterNextLook,
      LongConsumer movedInNanos) {
    this.store = store;
    this.afterNextLook = afterNextLook;
    this.self = self;
    this.settings = settings;
    this.ledger = ledger;
    this.reign = new LeaderTerm(replica, loop);
    reign.setHolding(true);
    this.leases = new Leases(reign, ledger);
    this.mapFeed = new MapFeed(reign, ledger, leases);
    this.fencer = new Fencer(reign, ledger, leases, store, this::refresh);
    this.marker = new StorageMarker(reign, ledger, store);
    this.mover = new Mover(reign, ledger, leases);
    this.fitness = new Fitness(reign, leases, store);
    this.loads = new Loads(ledger);
    this.pins = new PinnedRanges(reign);
    this.spreader = new Spreader(this);
    this.reports = new Reports(this);

    this.desk = new AdminRequests(this, movedInNanos);
  }

  /** Storage has vouched for this leader, which may now change things. */
  public void onVouched() {
    vouched = true;
    reign.setHolding(false);
    if (store instanceof RestorableStore database) {
      history = new HistoryJudge(reign, ledger, leases, database);
    }
    reign.every(Sharder.ROUND, new Sharder(this)::round);

    spreader.start();
    marker.start();
  }

  boolean isVouched() {
    return vouched;
  }

  /**
   * Gives out fresh tokens above {@code above}. If no such token was issued, going past it would
   * hide that these controllers are old, so storage is asked first. Owners ask again in a new
   * session.
   */
  void refresh(List<Claim> claims, Token above) {
    Command command = new Command.Refresh(claims, above);
    if (above.isAbove(ledger.lastToken())) {
      afterNextLook.accept(() -> reign.commit(command));
    } else {
      reign.commit(command);
    }
  }

  /** Starts a session with a cache server. */
  public Receiver<LeaseMessage> accept(Link<LeaseMessage> link) {
    links.add(link);
    return new LeaseSession(this, link);
  }

  /** Answers once it is confirmed that this controller leads, and never if it has stepped down. */
  public CompletableFuture<AdminMessage> handle(AdminMessage request) {
    CompletableFuture<AdminMessage> reply = new CompletableFuture<>();
    if (!vouched && !request.onlyLooks()) {
      reply.complete(new NotYet("the controllers are waiting for storage", false));
    } else if (desk.startsMove(request)) {
      // Its commits confirm as much, and whatever comes before them is safe under any leader.
      desk.handle(request).thenAccept(reply::complete);
    } else {
      reign.confirm(
          () -> desk.handle(request).thenAccept(reply::complete),
          () -> reply.complete(new AdminMessage.NotLeader(null, reign.controllers())));
    }
    return reply;
  }

  public void onApplied(Effects effects) {
    leases.onApplied(effects);
    loads.onApplied(effects);
    fencer.onApplied(effects);
    mover.onApplied(effects);
    for (long lease : effects.remapped) {
      ServerRecord tenant = leases.get(lease);
      if (tenant != null) {
        mapFeed.push(tenant);
        leases.retireIfEmpty(tenant);
      }
    }
    if (effects.added.stream().anyMatch(range -> range.owner() == CacheServer.NOBODY)) {
      spreader.planSoon();
    }
  }

  /** Throws unless this leader's tables agree with the replicated state. */
  public void checkInvariants() {
    leases.checkInvariants();
  }

  /** How many ranges have no working owner, or are moving. */
  public int unsettledRanges() {
    return reports.unsettled();
  }

  /** Ends the reign. Closing the sessions sends the servers to look for the next leader. */
  public void close() {
    reign.end();
    fencer.close();
    marker.close();
    if (history != null) {
      history.close();
    }
    List.copyOf(links).forEach(Link::close);
  }

  void onRenewal(ServerRecord tenant, Renew renew) {
    tenant.renewing = true;
    tenant.mapEpoch = Math.max(tenant.mapEpoch, renew.mapEpoch());
    tenant.storageTroubleAt = renew.storageTroubleAt();
    if (renew.mapEpoch() > ledger.epoch() && vouched && !renumbering) {
      // The server has maps that the controllers have forgotten. Skip their epochs (I5).
      renumbering = true;
      Command skip =
          new Command.Vouch(reign.raftTerm(), ControllerState.tokenAbove(renew.mapEpoch()), true);
      afterNextLook.accept(() -> reign.commit(skip).thenRun(() -> renumbering = false));
    }
    if (renew.load() != null) {
      loads.onReport(tenant, renew.load());
    }
    if (renew.leaving() && !tenant.leaving) {
      tenant.leaving = true;
      reign.commit(new Command.Drain(tenant.id(), true)).thenRun(spreader::planSoon);
    }
  }

  /** Whether the sharder may move or merge {@code range}. */
  boolean isSharders(Range range) {
    return mover.isAtRest(range) && !pins.holds(range);
  }

  void forget(Link<LeaseMessage> link) {
    links.remove(link);
  }
}
