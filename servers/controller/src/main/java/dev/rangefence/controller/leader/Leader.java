package dev.rangefence.controller.leader;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.control.admin.AdminMessage.NotYet;
import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.control.lease.LeaseMessage.Renew;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Effects;
import dev.rangefence.controller.state.Range;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Replica;
import dev.rangefence.store.Store;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The leading controller, for one leader term. It joins the parts, each of which reads the state,
 * acts through the log, and hears of every applied command in order. One loop runs them all.
 */
public final class Leader {

  final Member self;
  final ControllerSettings settings;
  final ControllerState state;
  final LeaderTerm leaderTerm;
  final Store store;
  final Leases leases;
  final MapFeed mapFeed;
  final Stakes stakes;
  final CharterKeeper charter;
  final Opening opening;
  final Upgrades upgrades;
  final Fencer fencer;
  final FrontedPrefix frontedPrefix;
  final Mover mover;
  final Fitness fitness;
  final Pace pace;
  final Absentees absentees;
  final Loads loads;
  final PinnedRanges pinned;
  final Spreader spreader;
  final Reports reports;

  /** Null on Rangefence's own storage. */
  @Nullable HistoryJudge history;

  final BooleanSupplier hasHeardStorage;
  private final Consumer<Runnable> afterNextLook;
  private boolean vouched;
  private boolean granting;
  private boolean renumbering;

  /** Owners ask for a fresh token once in a session, and these have to wait for theirs (I7). */
  private final Set<Deed> unrefreshed = new LinkedHashSet<>();

  private final AdminRequests adminRequests;
  private final Set<Link<LeaseMessage>> links = new LinkedHashSet<>();

  /**
   * Starts to lead. Until {@link #onVouched}, it only renews leases, and says so in each renewal
   * (I4).
   *
   * @param state must hold all that earlier leaders committed (L3)
   * @param afterNextLook runs a task once storage has vouched anew
   * @param hasHeardStorage whether storage has lately shown no recovery's fence (I6)
   * @param movedInNanos hears how long each move took that an operator asked for
   */
  public Leader(
      Member self,
      ControllerSettings settings,
      ControllerState state,
      Replica<Command, Long> replica,
      Loop loop,
      Store store,
      Network network,
      Consumer<Runnable> afterNextLook,
      BooleanSupplier hasHeardStorage,
      LongConsumer movedInNanos) {
    this.store = store;
    this.afterNextLook = afterNextLook;
    this.hasHeardStorage = hasHeardStorage;
    this.self = self;
    this.settings = settings;
    this.state = state;
    this.leaderTerm = new LeaderTerm(replica, loop);
    leaderTerm.setHolding(true);
    if (store instanceof RestorableStore database) {
      // A process starts out open to whichever instance it finds, which may lack commits (H2).
      database.gate().follow(new Ruling.Open(state.database().id(), state.database().level()));
    }
    this.leases = new Leases(leaderTerm, state, () -> history != null && history.isInDoubt());
    this.mapFeed = new MapFeed(leaderTerm, state, leases);
    this.stakes = new Stakes(leaderTerm, state, store);
    this.charter = new CharterKeeper(leaderTerm, state, leases, store, stakes);
    this.opening = new Opening(leaderTerm, state, leases, store);
    this.upgrades = new Upgrades(leaderTerm, state, leases);
    this.mover = new Mover(leaderTerm, state, leases, stakes);
    this.fencer = new Fencer(leaderTerm, state, leases, store, mover::windowOf, this::refresh);
    this.frontedPrefix = new FrontedPrefix(leaderTerm, state, leases);
    this.fitness = new Fitness(leaderTerm, state, leases, store, new PortChecks(network, loop));
    this.pace = new Pace(state.ranges(), leases, fitness);
    this.absentees = new Absentees(leaderTerm, state, leases);
    this.loads = new Loads(state);
    this.pinned = new PinnedRanges(leaderTerm);
    this.spreader = new Spreader(this);
    this.reports = new Reports(this);

    this.adminRequests = new AdminRequests(this, movedInNanos);
  }

  /** Notes for how long each lease had been silent when this leader began (L11). */
  public void countSilences(LongFunction<Duration> silences) {
    leases.all().forEach(server -> server.silentBefore = silences.apply(server.id()));
  }

  /** Storage has vouched for this leader, which may now change things. */
  public void onVouched() {
    vouched = true;
    leaderTerm.setHolding(false);
    if (store instanceof RestorableStore database) {
      history = new HistoryJudge(leaderTerm, state, leases, charter, database);
    }
    opening.whenConfirmed(() -> {
      granting = true;
      leaderTerm.every(Sharder.ROUND, new Sharder(this)::round);
      spreader.start();
    });
    stakes.start();
    charter.start();
    new DoubtWatch(leaderTerm, state, leases, store).start();
  }

  /** Whether ranges may be given new owners (I4, I9). */
  boolean mayGrant() {
    return granting;
  }

  boolean isVouched() {
    return vouched;
  }

  /** Whether a renewal proves that nobody else has served any of the lease's ranges (L12). */
  boolean isVouchedEverywhere() {
    return vouched && state.doubts().isEmpty();
  }

  /**
   * Gives out fresh tokens above {@code above}. If no such token was issued, going past it would
   * hide that these controllers are old, so storage is asked first. Owners ask again in a new
   * session.
   */
  void refresh(List<Deed> deeds, Token above) {
    Command command = new Command.Refresh(deeds, above);
    if (above.isAbove(state.lastToken())) {
      afterNextLook.accept(() -> leaderTerm.commit(command));
    } else {
      leaderTerm.commit(command);
    }
  }

  /** The answer to a request to recover, now that the controllers work. */
  public AdminMessage verdictOnRecovery() {
    AdminMessage verdict = history == null ? new AdminMessage.Done() : history.verdictOnRecovery();
    return charter.onceTried(verdict);
  }

  /** The answer to a request for a cluster that is there. Storage must know its version too. */
  public AdminMessage verdictOnFounding() {
    return charter.onceTried(new AdminMessage.Done());
  }

  /** The operator has accepted the loss on this instance of the database during a recovery. */
  public void inheritAcceptedLoss(long instance) {
    if (history != null) {
      history.onLossAccepted(instance);
    }
  }

  /**
   * Splits the ranges that wait for a fit owner or a fence at the bounds of {@code silent}, so that
   * their other parts need not wait for that storage group (I7).
   */
  public void cutAround(List<Interval> silent) {
    for (Interval interval : silent) {
      // The last position's successor wraps round to the first, where a range starts anyway.
      for (long bound : List.of(interval.first(), interval.last() + 1)) {
        Range range = state.ranges().at(bound);
        ServerRecord owner = leases.get(range.owner());
        if (range.first() != bound && (!range.isFenced() || owner == null || owner.unfit)) {
          mover.split(bound);
        }
      }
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
    } else if (adminRequests.startsMove(request)) {
      // A move needs no barrier: its commits confirm the lead, and its earlier steps are safe under
      // any leader.
      adminRequests.handle(request).thenAccept(reply::complete);
    } else {
      leaderTerm.confirm(
          () -> adminRequests.handle(request).thenAccept(reply::complete),
          () -> reply.complete(new AdminMessage.NotLeader(null, leaderTerm.controllers())));
    }
    return reply;
  }

  public void onApplied(Effects effects) {
    opening.onApplied();
    leases.onApplied(effects);
    loads.onApplied(effects);
    fencer.onApplied(effects);
    mover.onApplied(effects);
    stakes.onApplied(effects);
    unrefreshed.addAll(effects.unrefreshed);
    if (!effects.trusted.isEmpty() && !unrefreshed.isEmpty()) {
      refresh(List.copyOf(unrefreshed), Token.NONE);
      unrefreshed.clear();
    }
    for (long lease : effects.remapped) {
      ServerRecord server = leases.get(lease);
      if (server != null) {
        mapFeed.push(server);
        leases.retireIfEmpty(server);
      }
    }
    if (effects.tookOver) {
      mapFeed.pushToAllSoon();
    }
    if (effects.added.stream().anyMatch(range -> range.owner() == CacheServer.NOBODY)) {
      spreader.planSoon();
    }
  }

  /** Whether there are leases, and none of them is being renewed. */
  public boolean hearsNoServer() {
    return leases.isDeaf() && !leases.all().isEmpty();
  }

  /** Whether most owners are heard, and report no trouble with storage, which each keeps asking. */
  public boolean serversReachStorage() {
    List<ServerRecord> owners =
        leases.all().stream().filter(it -> !state.ranges().ownedBy(it.id()).isEmpty()).toList();
    return 2
            * owners.stream()
                .filter(it -> leases.isPresent(it) && it.storageTroubles.isEmpty())
                .count()
        > owners.size();
  }

  /** Asks some other controller to take over. */
  public void abdicate(String why) {
    leaderTerm.abdicate(why);
  }

  /** Throws unless this leader's tables agree with the replicated state. */
  public void checkInvariants() {
    leases.checkInvariants();
  }

  /** How many ranges have no working owner, or are moving. */
  public int unsettledRanges() {
    return reports.unsettled();
  }

  /** Ends the leader term. Closing the sessions sends the servers to look for the next leader. */
  public void close() {
    leaderTerm.end();
    fencer.close();
    stakes.close();
    if (history != null) {
      history.close();
    }
    List.copyOf(links).forEach(Link::close);
  }

  void onRenewal(ServerRecord server, Renew renew) {
    server.renewing = true;
    fencer.onRenewal();
    if (server.warming && !renew.warming()) {
      spreader.planSoon();
    }
    server.warming = renew.warming();
    server.mapEpoch = Math.max(server.mapEpoch, renew.mapEpoch());
    server.storageTroubles.onRenewal(renew.storageTroubleAt(), store);
    if (renew.mapEpoch() > state.epoch() && vouched && !renumbering) {
      // The server has maps that the controllers have forgotten. Skip their epochs (I5).
      renumbering = true;
      Command skip =
          new Command.Vouch(
              leaderTerm.raftTerm(), ControllerState.tokenAbove(renew.mapEpoch()), true);
      afterNextLook.accept(() -> leaderTerm.commit(skip).thenRun(() -> renumbering = false));
    }
    if (renew.load() != null) {
      loads.onReport(server, renew.load());
      server.signsOfWork += Pace.lags(server) ? 1 : 0;
      if (mayGrant()) {
        pace.onReport(server);
      }
    }
    if (renew.leaving() && !server.leaving) {
      server.leaving = true;
      leaderTerm.commit(new Command.Drain(server.id(), true)).thenRun(spreader::planSoon);
    }
  }

  /** Whether the sharder may move or merge {@code range}. */
  boolean isSharders(Range range) {
    return mover.isAtRest(range) && !pinned.holds(range) && !state.doubts().touch(range.interval());
  }

  void forget(Link<LeaseMessage> link) {
    links.remove(link);
  }
}
