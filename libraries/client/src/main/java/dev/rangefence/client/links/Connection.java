package dev.rangefence.client.links;

import dev.rangefence.client.Reason;
import dev.rangefence.client.copies.LeaseTerm;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.HandledRecalls;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Trace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One link to one cache server: the calls that wait for it, and those that are in flight on it.
 *
 * <p>It is CONNECTING, then OPEN, then CLOSED, and may skip OPEN. Apart from that, its {@link
 * FailureDetector} may find it silent or slow.
 *
 * <p>A call waits here until the link is open and has room. That is how a lost write can be known
 * never to have left. Call numbers are not reused, so a late reply finds its own call or none.
 *
 * <p>Reads also wait for the {@link ReadWindow} and the {@link ReadSpacing}, and other calls pass
 * them meanwhile.
 */
public final class Connection implements Receiver.Preparing<CacheMessage> {
  /** Opens a link to a server, directly or not. */
  public interface Dialer {
    Link<CacheMessage> dial(Address server, Receiver<CacheMessage> receiver);
  }

  private enum State {
    CONNECTING,
    OPEN,
    CLOSED
  }

  /** Well short of the time after which a server may close a link whose replies nobody reads. */
  private static final long STALL_NANOS = 250_000_000;

  private static final int PURGE_TICKS = 50;
  private static final long NOT_AWAITING = Long.MAX_VALUE;

  private static final Failure LOST = new Failure(Reason.UNAVAILABLE, "the link was lost");

  private final Address address;
  private final Clock clock;
  private final ConnectionListener listener;
  private final ReadLeases leases;
  private final Link<CacheMessage> link;
  private final ReadWindow window = new ReadWindow();
  private final ReadSpacing spacing;
  private final RoundTrip roundTrip;
  private final Transits transits = new Transits();
  private final ServerClock serverClock = new ServerClock(this::ping);
  private final Queue<Call> waiting = new ArrayDeque<>();
  private final Queue<Call> waitingReads = new ArrayDeque<>();
  private final WriteLine writes;
  private final Map<Long, Call> sent = new LinkedHashMap<>();
  private final FailureDetector detector = new FailureDetector(window, sent.values());
  private final HandledRecalls recalls = new HandledRecalls();

  private State state = State.CONNECTING;
  private @Nullable Failure problem;
  private @Nullable Call gatheringAsOwner;
  private @Nullable Call gatheringAsDeputy;
  private long lastCall;
  private int ticks;
  private boolean ticking;
  private boolean pinging;

  /** Whether the latest read {@linkplain Call#keepsValues keeps its values}. */
  private volatile boolean keepsValues;

  private long lookedNanos;

  /** After a stall of this client, the ping whose reply shows that the link has outlived it. */
  private @Nullable Ping proof;

  private long awaitedEpoch = NOT_AWAITING;
  private int number = Integer.MAX_VALUE;

  /** Takes what ended the connection before this one, which stands until this one opens. */
  Connection(
      Address address,
      Dialer dialer,
      Loop loop,
      ConnectionListener listener,
      @Nullable Failure problem) {
    this.address = address;
    this.clock = loop.clock();
    this.listener = listener;
    this.problem = problem;
    this.leases = new ReadLeases(loop, this::keepLeases);
    this.spacing = new ReadSpacing(loop, this::onWritable);
    this.writes = new WriteLine(loop, this::onWritable);
    this.roundTrip = new RoundTrip(clock.nanos());
    this.link = dialer.dial(address, this);
  }

  public Address address() {
    return address;
  }

  /** Why the server should get no new calls, or null if it may. */
  public @Nullable Failure problem() {
    return problem;
  }

  /** Whether it would count as silent, but for a large value that may be on its way. */
  public boolean isMute() {
    return detector.isMute();
  }

  /** Whether it is half way to silence. */
  public boolean isSuspect() {
    return detector.isSuspect();
  }

  public boolean isSlow() {
    return detector.slowNanos() > 0;
  }

  /** While it is slow, how long its oldest read had waited when that was last looked at. */
  public long slowNanos() {
    return detector.slowNanos();
  }

  public boolean works() {
    return state == State.OPEN && problem == null;
  }

  /** For whoever waits until it {@link #works}, and has no call on it that would be timed. */
  public void watch() {
    if (state == State.CONNECTING) {
      beBusy();
    }
  }

  public boolean closed() {
    return state == State.CLOSED;
  }

  /** Whether the server has ever answered on this link. */
  boolean worked() {
    return window.fastestReplyNanos() >= 0;
  }

  boolean idle() {
    return !ticking;
  }

  /** Its place in the order in which connections opened. Until it opens, it comes last. */
  public int number() {
    return number;
  }

  public LeaseTerm leaseTerm() {
    return leases.term();
  }

  public ReadWindow window() {
    return window;
  }

  /** The read that keys for this server may still join, as their owner or as their deputy. */
  public @Nullable Call gathering(boolean deputy) {
    return deputy ? gatheringAsDeputy : gatheringAsOwner;
  }

  public void gather(boolean deputy, @Nullable Call read) {
    if (deputy) {
      gatheringAsDeputy = read;
    } else {
      gatheringAsOwner = read;
    }
  }

  public void start(Call call) {
    enqueue(call, waiting);
  }

  public void startRead(Call read) {
    enqueue(read, waitingReads);
    if (!waitingReads.isEmpty()) {
      read.heldNanos = clock.nanos();
    }
  }

  public void startWrite(WriteLine.Attempt write) {
    enqueue(write, writes.waiting());
    if (state == State.OPEN && write.equals(writes.waiting().peekLast()) && !writes.awaitsClock()) {
      write.onHeld(clock.nanos());
    }
  }

  /** Takes a write that has had a turn. Behind newer ones, it could lose every turn to them. */
  public void restartWrite(WriteLine.Attempt write) {
    writes.waiting().addFirst(write);
    beBusy();
  }

  public ServerClock serverClock() {
    return serverClock;
  }

  /** What the link itself has lately taken, there and back. A pause of the server is no part. */
  public long roundTripNanos() {
    return roundTrip.nanos();
  }

  public WriteLine writes() {
    return writes;
  }

  private <C extends Call> void enqueue(C call, Queue<C> queue) {
    if (problem != null) {
      call.onLost(problem);
      return;
    }
    queue.add(call);
    onWritable();
    beBusy();
  }

  /**
   * Asks for a sign of life, which also extends the leases and tells the server's map epoch and
   * time.
   */
  public void ping() {
    if (state == State.OPEN && !pinging) {
      send(new Ping());
      pinging = true;
    }
    beBusy();
  }

  /** The reply to a read that is on its way will do as well. */
  private void keepLeases() {
    if (window.isAnswered() && listener.mayPingForLeases()) {
      ping();
    }
  }

  /** Asks for whatever follows {@code epoch}, now or whenever there is something. */
  public void awaitMap(long epoch) {
    if (state == State.OPEN && epoch < awaitedEpoch) {
      awaitedEpoch = epoch;
      link.send(++lastCall, new Request.AwaitMap(epoch));
    }
  }

  /** Sends a request that has no reply, ahead of the reads that wait, or drops it if it cannot. */
  public void tell(Request request) {
    if (state == State.OPEN && problem == null) {
      link.send(request);
    }
  }

  private void beBusy() {
    if (!ticking) {
      lookedNanos = clock.nanos();
      listener.onBusy(this);
      ticking = true;
    }
  }

  private void send(Call call) {
    listener.onSending(this);
    call.sentNanos = clock.nanos();
    call.sentMillis = clock.wallMillis();
    sent.put(++lastCall, call);
    if (call.keys() > 0 && call.keepsValues() != keepsValues) {
      keepsValues = call.keepsValues();
    }
    link.send(lastCall, call.send());
  }

  @Override
  public boolean wantsToPrepare() {
    return keepsValues;
  }

  /** Copying values took a fifth of the time under the loop's lock. */
  @Override
  public void prepare(CacheMessage message) {
    if (message instanceof Reply.Answers reply) {
      reply.answers().keepValues();
    }
  }

  @Override
  public void onOpen() {
    state = State.OPEN;
    roundTrip.opened(clock.nanos());
    number = listener.numberOpening();
    if (problem != null) {
      window.startSlowly();
    }
    problem = null;
    tellIfLate();
    detector.restart();
    ping(); // For the time, which a write will need.
    onWritable();
    listener.onAvailabilityChanged(this);
  }

  /** A call that is lost between its queue and the link would be counted as out for ever. */
  @Override
  public void onWritable() {
    try {
      sendWhatMayLeave();
    } catch (OutOfMemoryError full) {
      link.close();
      throw full;
    }
  }

  private void sendWhatMayLeave() {
    while (state == State.OPEN && !waiting.isEmpty() && link.writable()) {
      Call call = waiting.remove();
      if (!call.abandoned()) {
        send(call);
      }
    }
    while (state == State.OPEN && link.writable() && nextReadMayLeave()) {
      Call read = waitingReads.remove();
      if (!read.abandoned()) {
        send(read);
        window.sent(lastCall, read.keys(), read.sentNanos);
        spacing.sent(read);
      }
    }
    while (!writes.waiting().isEmpty() && mayWrite()) {
      Call write = writes.take();
      if (write == null) {
        break;
      }
      send(write);
    }
  }

  private boolean mayWrite() {
    noteStall();
    return state == State.OPEN && link.writable() && proof == null;
  }

  /**
   * While this client stood still with calls open, the server may have closed the link. The outcome
   * of a write that left on it would be unknown, so writes wait for the reply to a new ping.
   */
  private void noteStall() {
    long nowNanos = clock.nanos();
    if (hasJustStalled(nowNanos) && !sent.isEmpty()) {
      proof = new Ping();
      send(proof);
    }
    lookedNanos = nowNanos;
  }

  private boolean hasJustStalled(long nowNanos) {
    return ticking && nowNanos - lookedNanos > STALL_NANOS;
  }

  /** Whether the reply in hand has waited for this client, so that its time says nothing. */
  public boolean wasStalled(long nowNanos) {
    return proof != null || hasJustStalled(nowNanos);
  }

  /** Only the newest read can still grow. */
  private boolean nextReadMayLeave() {
    Call next = waitingReads.peek();
    if (next == null) {
      return false;
    }
    boolean full = next.full() || waitingReads.size() > 1;
    long nowNanos = clock.nanos();
    return window.admits(full, nowNanos) && (full || !spacing.holdsBack(nowNanos));
  }

  @Override
  public void onMessage(long callNumber, CacheMessage message) {
    if (recalls.showsLoss(callNumber, message)) {
      close(Closure.lost("a recall was lost"));
    } else if (message instanceof Reply.Recall recall) {
      // No sign of life: a server that cannot hear us can still send these.
      listener.onRecall(recall.keyHashes());
      recalls.countHandled();
      if (recall.isAwaited()) {
        link.send(new Request.Recalled(recall.number()));
      }
    } else if (message instanceof Reply.RollCall rollCall) {
      serverClock.heard(rollCall.time(), clock.nanos());
      link.send(serverClock.presence());
    } else if (message instanceof Reply.NewMap newMap) {
      awaitedEpoch = NOT_AWAITING;
      listener.onMapUpdate(this, newMap.update());
    } else if (message instanceof Reply.SharedValue shared) {
      shared.askers().forEach(asker -> onReply(asker.call(), shared.to(asker)));
      onWritable();
    } else if (message instanceof Reply reply) {
      onReply(callNumber, reply);
      onWritable();
    } else {
      close(Closure.lost("the server is of a release that this client cannot work with"));
    }
  }

  private void tellIfLate() {
    if (detector.isLate()) {
      listener.onLateReply(this, detector.quietNanos());
    }
  }

  private void onReply(long callNumber, Reply reply) {
    tellIfLate();
    detector.onReply();
    if (problem != null) {
      problem = null;
      listener.onAvailabilityChanged(this);
    }
    long nowNanos = clock.nanos();
    window.reached(callNumber, nowNanos);
    if (isSlow()) {
      detector.measureSlowness(nowNanos);
    }
    Call call = sent.get(callNumber);
    if (call == null) {
      return;
    }
    call.repliedNanos = nowNanos;
    call.repliedMillis = clock.wallMillis();
    window.replyTook(nowNanos - call.sentNanos);
    roundTrip.replied(call.sentNanos, nowNanos);
    call.fastestNanos = window.fastestReplyNanos();
    if (reply instanceof Reply.Answers answers) {
      call.trace = answers.trace();
      call.queuedNanos = transits.queuedNanos(call.trace, call.sentNanos);
      window.countAnswers(answers.answers().size(), answers.simultaneous());
      if (window.serverIsBehind(Trace.loopDelayNanos(call.trace))) {
        listener.onFarBehind(this, Trace.loopDelayNanos(call.trace));
      }
      if (answers.simultaneous()) {
        spacing.asked(Trace.spacingNanos(call.trace), call.fastestNanos);
      }
      leases.extend(call, answers.leaseNanos());
      if (!answers.crowds().isEmpty()) {
        answers.crowds().forEach(listener::onCrowd);
      }
      listener.onEpochSeen(this, answers.mapEpoch());
    } else if (reply instanceof Reply.Pong pong) {
      serverClock.heard(pong.time(), nowNanos);
      leases.extend(call, pong.leaseNanos());
      listener.onEpochSeen(this, pong.mapEpoch());
    } else if (reply instanceof Reply.Refused refused) {
      listener.onEpochSeen(this, refused.mapEpoch());
    }
    int missedBefore = call.missedKeys();
    if (call.onReply(reply)) {
      sent.remove(callNumber);
    }
    window.addMisses(call.missedKeys() - missedBefore);
    leases.watch(nowNanos);
    if (!isExpecting()) {
      listener.onAllAnswered();
    }
  }

  /** Watches for silence. Says whether it needs another tick. */
  boolean tick() {
    if (state == State.CLOSED) {
      ticking = false;
      return false;
    }
    noteStall();
    if (++ticks % PURGE_TICKS == 0) {
      waiting.removeIf(Call::abandoned);
      waitingReads.removeIf(Call::abandoned);
      writes.waiting().removeIf(Call::abandoned);
      sent.values().removeIf(Connection::purge);
    }
    boolean backlog = state == State.OPEN && !waitingReads.isEmpty();
    window.backlogIs(
        waitingReads.size(),
        waitingReads.isEmpty() ? 0 : waitingReads.stream().mapToInt(Call::keys).sum(),
        backlog ? clock.nanos() - waitingReads.element().heldNanos : 0);
    window.recountMisses(sent.values(), clock.nanos());
    boolean expecting = isExpecting();
    detector.tick(expecting);
    if (detector.wantsProbe()) {
      ping();
    }
    if (detector.isDead()) {
      close(Closure.lost("the server does not answer"));
    } else if (problem == null && detector.isOverdue(listener)) {
      if (!detector.mayBeTransferring()) {
        fallSilent();
      } else if (detector.fallMute()) {
        tellOfMuteness();
      }
    }
    if (expecting && problem == null) {
      watchForSlowness();
    }
    ticking = expecting;
    return ticking;
  }

  boolean isExpecting() {
    return state == State.CONNECTING
        || !sent.isEmpty()
        || !waiting.isEmpty()
        || !writes.waiting().isEmpty()
        || !waitingReads.isEmpty();
  }

  /** Does what a tick would do, for a connection that is not {@link #isExpecting}. */
  void stopTicking() {
    window.backlogIs(0, 0, 0);
    window.recountMisses(List.of(), 0);
    detector.restart();
    ticking = false;
  }

  private static boolean purge(Call call) {
    boolean abandoned = call.abandoned();
    if (abandoned) {
      call.onPurged();
    }
    return abandoned;
  }

  private void watchForSlowness() {
    boolean wasSlow = isSlow();
    detector.measureSlowness(clock.nanos());
    if (isSlow() && !wasSlow) {
      sent.forEach((number, call) -> {
        if (window.isAhead(number)) {
          call.onSlow();
        }
      });
      waitingReads.forEach(Call::onSlow);
    }
  }

  /**
   * Small reads must not wait for the verdict. Their deputies are asked too, but for no large
   * value.
   */
  private void tellOfMuteness() {
    List<Call> open = new ArrayList<>(sent.values());
    open.addAll(waitingReads);
    open.forEach(Call::onMute);
  }

  private void fallSilent() {
    Failure why = new Failure(Reason.TIMEOUT, address + ": the server does not answer");
    problem = why;
    List.copyOf(sent.values()).forEach(call -> call.onSilence(why));
    loseWaiting(why);
  }

  void close(Closure why) {
    if (state == State.OPEN) {
      // In this order, since the server may let writes through as soon as it hears.
      leases.dropAll();
      link.send(new Request.Farewell());
    }
    link.close();
    onClosed(why);
  }

  @Override
  public void onClosed(Closure closure) {
    if (state == State.CLOSED) {
      return;
    }
    state = State.CLOSED; // These three first, since they need no memory.
    problem = LOST;
    leases.dropAll();
    Reason reason = closure.rejected() ? Reason.DENIED : Reason.UNAVAILABLE;
    Failure why = new Failure(reason, address + ": " + closure.reason());
    problem = why;
    listener.onAvailabilityChanged(this);
    List<Call> unanswered = List.copyOf(sent.values());
    sent.clear();
    unanswered.forEach(call -> call.onLost(why));
    loseWaiting(why);
  }

  private void loseWaiting(Failure why) {
    for (Queue<? extends Call> queue : List.of(waiting, waitingReads, writes.waiting())) {
      while (!queue.isEmpty()) {
        queue.remove().onLost(why);
      }
    }
  }

  private final class Ping extends Call {
    @Override
    public Request send() {
      return new Request.Ping();
    }

    @Override
    public boolean onReply(Reply reply) {
      pinging = false;
      if (equals(proof)) {
        proof = null;
        lookedNanos = repliedNanos;
      }
      return true;
    }

    @Override
    public void onLost(Failure why) {}

    @Override
    public boolean abandoned() {
      return false;
    }
  }
}
