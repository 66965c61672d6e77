package dev.rangefence.cache.owner;

import dev.rangefence.cache.owner.HeldLease.Moment;
import dev.rangefence.control.ControllerFinder;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.control.lease.LeaseMessage.AtVersion;
import dev.rangefence.control.lease.LeaseMessage.Hello;
import dev.rangefence.control.lease.LeaseMessage.LeaseEnded;
import dev.rangefence.control.lease.LeaseMessage.NameTaken;
import dev.rangefence.control.lease.LeaseMessage.NotLeader;
import dev.rangefence.control.lease.LeaseMessage.Renew;
import dev.rangefence.control.lease.LeaseMessage.Renewed;
import dev.rangefence.control.lease.LeaseMessage.Welcome;
import dev.rangefence.core.Address;
import dev.rangefence.core.internal.Backoff;
import dev.rangefence.core.internal.Log;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.HolderId;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Gets a lease, and keeps it through controller failovers (L1, L2, L4).
 *
 * <pre>
 * no lease --Welcome--> lease, renewed twice a second --LeaseEnded--> no lease
 * </pre>
 *
 * <p>There is one session at a time, with one renewal outstanding. A reply counts only on the
 * session that asked, for the renewal that it answers, and from when that was sent: however long it
 * was held up, it proves no more than it did then. While none comes, {@link StorageRenewals} keeps
 * the lease valid. A lapse changes nothing here. Only the controller ends a lease, unless it shows
 * that it has forgotten what it granted (I5).
 *
 * <p>A leader that is slow to answer may be stuck, or only busy, and hanging up would make a busy
 * one busier. So the session waits on, while a scout greets the other controllers. Only a scout
 * that is welcomed, which takes a confirmed leader, becomes the session.
 */
final class LeaseKeeper {
  private static final Logger LOG = Log.named(LeaseKeeper.class.getName());

  /** Waits are counted in ticks, so that this process's own pause is not blamed on a controller. */
  private static final Duration TICK = Duration.ofMillis(100);

  private static final int TICKS_PER_RENEWAL = 5;
  private static final int TICKS_BEFORE_SCOUTING = 10;
  private static final int TICKS_BETWEEN_SCOUTS = 4;
  private static final int MAX_SCOUT_TICKS = 10;
  private static final int MAX_SESSION_TICKS = 30;

  /** Time for the server that has this one's address to join, at its slowest pace of attempts. */
  private static final Duration GIVING_WAY = Duration.ofSeconds(3);

  /** The rest of the agent. */
  interface Listener {
    Renew renewal();

    long lastChange();

    /** A {@link Welcome}, or whatever else the controller says that is not about the lease. */
    void onMessage(LeaseMessage message);

    /** The cluster is open unless this very session has just said otherwise (I9). */
    void beforeWelcome(boolean closed);

    /** Whether the welcome takes back what an earlier one or a change had said (I5). */
    boolean isOutOfDate(Welcome welcome);

    void onValidityChanged(boolean valid);

    /** Called ten times a second from the end of the controllers' term until the next. */
    void whileTermIsOver();

    /** The controllers' word is about to extend the lease. */
    void beforeRenewal();

    /** The controllers have granted another term. */
    void onRenewed(long roundTripNanos);

    void onLeaseEnded();

    void onSessionEnded();

    /** What controllers that are being rebuilt must learn from this server (H9). */
    Optional<LeaseMessage> wordToHalted();
  }

  private final Network network;
  private final Loop loop;
  private final ControllerFinder finder;
  private final Listener listener;
  private final StorageRenewals storageRenewals;
  private final AddressCheck addressCheck;
  private volatile CacheServer self;
  private volatile HeldLease lease;
  private Level newsLevel = Level.INFO;
  private long nonce;
  private LeaseMessage.LogEntry seen = LeaseMessage.LogEntry.NONE;
  private @Nullable Session session;
  private @Nullable Session scout;
  private Timer ticker = Timer.NONE;

  /** Spreads the attempts, so that a thousand servers do not swamp an election. */
  private final Backoff backoff = new Backoff(Duration.ofMillis(15), Duration.ofMillis(480));

  private boolean wasValid;
  private boolean closed;
  private volatile String lastWarning = "";

  LeaseKeeper(
      CacheServer self,
      List<Address> controllers,
      Network network,
      Loop loop,
      StorageRenewals storageRenewals,
      Listener listener) {
    this.storageRenewals = storageRenewals;
    this.self = self;
    this.finder = new ControllerFinder(network.controllers(), controllers);
    this.network = network;
    this.loop = loop;
    this.listener = listener;
    this.lease = new HeldLease(loop.clock());
    this.addressCheck = new AddressCheck(network, loop, self, this::giveWayTo);
  }

  void start() {
    nonce = Hello.firstNonce(loop.random().nextLong());
    ticker = loop.every(TICK, this::tick);
    connect();
  }

  /** For any thread. */
  HeldLease lease() {
    return lease;
  }

  /** For any thread. */
  @Nullable CacheServer self() {
    CacheServer current = self;
    return current.id() == CacheServer.NOBODY ? null : current;
  }

  /** Whether the controllers' own term is running, and not just storage's word (L10). */
  boolean isInTerm() {
    return lease.termNanosLeft() > 0;
  }

  boolean isTermOver() {
    return lease.isTermOver();
  }

  /** The name under which storage knows the current lease (G10). */
  HolderId holder() {
    return new HolderId(nonce);
  }

  /** Why there is no valid lease, if there is none. For any thread. */
  Optional<String> trouble() {
    String why = lastWarning;
    return lease.isValid()
        ? Optional.empty()
        : Optional.of(why.isEmpty() ? "no lease from the controllers" : why);
  }

  /** Drops the message if there is no session, since the next one starts from whole state. */
  void send(LeaseMessage message) {
    if (session != null && session.welcomed) {
      session.link.send(message);
    }
  }

  /** Renews ahead of time, to carry news. */
  void renewNow() {
    if (session != null && session.asked == null) {
      session.ask(listener.renewal());
    }
  }

  void close() {
    closed = true;
    ticker.cancel();
    lease.end();
    addressCheck.stop();
    dropScout();
    hangUp();
  }

  private void connect() {
    if (!closed) {
      session = greet(finder.current());
    }
  }

  private Session greet(Address controller) {
    Session greeting = new Session(controller);
    greeting.ask(new Hello(self, nonce, seen, listener.lastChange()));
    return greeting;
  }

  private void hangUp() {
    hangUp(Duration.ZERO);
  }

  private void hangUp(Duration pause) {
    if (session != null) {
      session.link.close();
      session = null;
      listener.onSessionEnded();
      dropScout();
      loop.schedule(pause.toNanos() + backoff.nextNanos(loop.random()), this::connect);
    }
  }

  private void giveWayTo(String other) {
    if (session != null && session.welcomed) {
      warnOnce("giving up the lease: " + other + " answers at the address " + self.address());
      hangUp(GIVING_WAY);
      forgetLease();
    }
  }

  private void dropScout() {
    if (scout != null) {
      scout.link.close();
      scout = null;
    }
  }

  private void tick() {
    noteValidity();
    if (lease.isTermOver()) {
      listener.whileTermIsOver();
    }
    storageRenewals.tick(lease, holder());
    if (scout != null && ++scout.ticks >= MAX_SCOUT_TICKS) {
      scout.miss(null);
    }
    Session current = session;
    if (current == null) {
      return;
    }
    int ticks = ++current.ticks;
    if (current.asked == null) {
      if (ticks >= TICKS_PER_RENEWAL) {
        renewNow();
      }
    } else if (ticks >= MAX_SESSION_TICKS) {
      current.miss(null);
    } else if (ticks >= TICKS_BEFORE_SCOUTING
        && (ticks - TICKS_BEFORE_SCOUTING) % TICKS_BETWEEN_SCOUTS == 0) {
      sendScout(current.address);
    }
  }

  private void sendScout(Address silent) {
    finder.missed(silent, null);
    if (scout == null && !finder.current().equals(silent)) {
      scout = greet(finder.current());
    }
  }

  void logQuietly() {
    newsLevel = Level.DEBUG;
  }

  private void noteValidity() {
    if (lease.isValid() != wasValid) {
      wasValid = !wasValid;
      LOG.log(newsLevel, "lease " + self.id() + (wasValid ? " is valid" : " has lapsed"));
      listener.onValidityChanged(wasValid);
    }
  }

  private void forgetLease() {
    lease.end();
    noteValidity();
    self = self.under(CacheServer.NOBODY);
    nonce++;
    seen = LeaseMessage.LogEntry.NONE;
    listener.onLeaseEnded();
    lease = new HeldLease(loop.clock());
  }

  private void warnOnce(String warning) {
    if (!warning.equals(lastWarning)) {
      lastWarning = warning;
      LOG.log(Level.WARNING, warning);
    }
  }

  /** One link to one controller. */
  private final class Session implements Receiver<LeaseMessage> {
    final Address address;
    final Link<LeaseMessage> link;
    @Nullable Moment asked;
    long call;
    int ticks;
    boolean welcomed;
    boolean toldClosed;
    @Nullable AtVersion toldVersion;

    Session(Address address) {
      this.address = address;
      this.link = network.connect(address, LeaseMessage.PROTOCOL, loop, this);
    }

    void ask(LeaseMessage renewal) {
      asked = Moment.now(loop.clock());
      ticks = 0;
      link.send(++call, renewal);
    }

    @Override
    public void onMessage(long answered, LeaseMessage message) {
      switch (message) {
        case Welcome welcome when listener.isOutOfDate(welcome) -> {
          LOG.log(
              Level.WARNING,
              "giving up lease " + self.id() + ": the controllers have gone back in time");
          hangUp();
          forgetLease();
        }
        case Welcome welcome -> {
          if (session != null && equals(scout)) {
            session.link.close();
            session = this;
            scout = null;
          }
          welcomed = true;
          self = self.under(welcome.lease());
          listener.beforeWelcome(toldClosed);
          listener.onMessage(toldVersion == null ? new AtVersion(link.peerVersion()) : toldVersion);
          listener.onMessage(welcome);
          extend(answered, welcome.term(), welcome.controllers(), welcome.vouched());
          renewNow();
        }
        case LeaseMessage.Closed(boolean on) when !welcomed -> toldClosed = on;
        case AtVersion told when !welcomed -> toldVersion = told;
        case Renewed renewed -> {
          seen = renewed.applied();
          extend(answered, renewed.term(), renewed.controllers(), renewed.vouched());
        }
        case NotLeader notLeader -> {
          finder.known().add(notLeader.controllers());
          miss(notLeader.leader());
        }
        case LeaseEnded _ -> {
          LOG.log(Level.INFO, "lease " + self.id() + " has ended");
          hangUp();
          forgetLease();
        }
        case LeaseMessage.Halted halted -> {
          doubtLease(halted.reason());
          listener.wordToHalted().ifPresent(link::send);
          miss(null);
        }
        case NameTaken _ when welcomed -> addressCheck.start();
        case NameTaken taken -> {
          warnOnce(
              taken.holder().equals(self.address())
                  ? "waiting for the address "
                      + taken.holder()
                      + ", which another server advertises"
                  : "waiting for the name " + self.name() + ", held at " + taken.holder());
          hangUp();
        }
        default -> listener.onMessage(message);
      }
    }

    private void extend(
        long answered, Duration granted, List<Address> controllers, boolean vouched) {
      if (asked != null && answered == call) {
        noteValidity();
        if (granted.isNegative()) {
          // It extends nothing, so what rests on storage's word goes on as if no reply had come.
          warnOnce("the controllers renew no lease until storage answers them");
        } else {
          lastWarning = "";
          listener.beforeRenewal();
          storageRenewals.beforeRenewal(lease, vouched);
        }
        lease.extend(asked, granted);
        storageRenewals.afterRenewal(lease, vouched);
        long roundTripNanos = loop.clock().nanos() - asked.nanos();
        asked = null;
        backoff.reset();
        dropScout();
        finder.known().replace(controllers);
        noteValidity();
        listener.onRenewed(roundTripNanos);
      }
    }

    @Override
    public void onClosed(Closure why) {
      if (why.kind() == Closure.Kind.OTHER_CLUSTER) {
        doubtLease("a controller's address belongs to another cluster");
      } else if (why.rejected()) {
        warnOnce("the controller at " + address + " refuses this server: " + why.reason());
      }
      if (equals(session) || equals(scout)) {
        miss(null);
      }
    }

    /**
     * Stops serving until the lease is next renewed. The controllers that granted it may be gone
     * for good, and a cluster that is created in their place would not wait for it (I3).
     */
    private void doubtLease(String reason) {
      if (equals(session)) {
        warnOnce("no lease is renewed: " + reason);
        lease.end();
        noteValidity();
      }
    }

    /** This controller is down or does not lead. It may have named the one that does. */
    void miss(@Nullable Address leader) {
      finder.missed(address, leader);
      if (equals(session)) {
        hangUp();
        return;
      }
      dropScout();
      if (session != null && leader != null && !leader.equals(session.address)) {
        sendScout(session.address);
      }
    }
  }
}
