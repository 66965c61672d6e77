package dev.rangefence.client;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Deadline;
import dev.rangefence.protocol.PageCopy;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One link to one cache server: its open calls, its read leases, and whether the server answers.
 *
 * <p>It is CONNECTING, then OPEN, then CLOSED, and may skip OPEN. Apart from that it is <em>silent
 * </em> from when the server has let a probe go unanswered until its next reply. Silence only
 * steers requests, so a wrong guess costs storage some reads but never a right answer. It is
 * <em>stalled</em> from a tick at which a read has waited a whole tick while nothing arrived, until
 * the next reply. A server that is busy but answering is neither.
 *
 * <p>A call waits here until the link is open and has room. That is how a lost write can be known
 * never to have left. Call numbers are not reused, so a late reply finds its own call or none.
 *
 * <p>Reads also wait for the {@link ReadPipeline}, and other calls pass them meanwhile.
 */
final class Connection implements Receiver<CacheMessage> {
  /** Starts to open a link to a server. */
  interface Dialer {
    Link<CacheMessage> dial(Address server, Receiver<CacheMessage> receiver);
  }

  private enum State {
    CONNECTING,
    OPEN,
    CLOSED
  }

  private static final int PROBE_TICKS = 2;

  private static final int SILENT_TICKS = 7;

  /** A server that is crowded, or a link that is opening, gets up to this long instead. */
  static final long MAX_SLOWNESS_NANOS = 1_000_000_000;

  private static final int TIMES_THE_USUAL_WAIT = 6;

  /** A link that has been silent for five seconds may be half dead, and is replaced. */
  private static final int GIVE_UP_TICKS = 250;

  /** Well short of the time after which a server may close a link whose replies nobody reads. */
  private static final long STALL_NANOS = 250_000_000;

  /** Two seconds, in which the largest value crosses a link of 70 Mbit/s. */
  private static final int TRANSFER_TICKS = 100;

  private static final int PURGE_TICKS = 50;
  private static final long NOT_AWAITING = Long.MAX_VALUE;

  private final Address address;
  private final Clock clock;
  private final ConnectionListener listener;
  private final LeaseKeepAlive leases;
  private final Link<CacheMessage> link;
  private final ReadPipeline pipeline = new ReadPipeline();
  private final Transits transits = new Transits();
  private final Queue<Call> waiting = new ArrayDeque<>();
  private final Queue<Call> waitingReads = new ArrayDeque<>();
  private final Queue<Call> waitingWrites = new ArrayDeque<>();
  private final WriteWindows writeWindows;
  private final WritePace writePace = new WritePace();
  private final ServerClock serverClock = new ServerClock();
  private final Map<Long, Call> sent = new LinkedHashMap<>();

  private State state = State.CONNECTING;
  private @Nullable Failure problem;
  private @Nullable KeysCall gatheringAsOwner;
  private @Nullable KeysCall gatheringAsBackup;
  private long lastCall;
  private int quietTicks;
  private boolean stalled;

  /** When the last reply came, or else when it began to open. */
  private long heardNanos;

  private int ticks;
  private int timesPaced;
  private boolean ticking;
  private boolean pinging;
  private boolean takesDeadlines = true;
  private long lookedNanos;

  /** The last question for the server's time, until it is answered. */
  private @Nullable TimeCall timeCall;

  /** From {@link Reads#nextNumber} as the server last refused a read as overload, or 0. */
  long shedNumber;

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
    this.leases = new LeaseKeepAlive(loop, this::keepLeases);
    this.heardNanos = clock.nanos();
    this.writeWindows = new WriteWindows(loop);
    this.link = dialer.dial(address, this);
  }

  Address address() {
    return address;
  }

  /** Why the server should get no new calls, or null if it may. */
  @Nullable Failure problem() {
    return problem;
  }

  boolean isStalled() {
    return stalled;
  }

  /** Whether reads have a backlog here. */
  boolean isBehind() {
    return ReadPipeline.isBacklog(waitingReads.size());
  }

  /** Whether it is open and not silent. */
  boolean works() {
    return state == State.OPEN && problem == null;
  }

  /** For whoever waits until it {@link #works}, and has no call on it that would be timed. */
  void watch() {
    if (state == State.CONNECTING) {
      beBusy();
    }
  }

  boolean closed() {
    return state == State.CLOSED;
  }

  /** Whether the server has ever answered on this link. */
  boolean worked() {
    return pipeline.fastestReplyNanos() >= 0;
  }

  boolean idle() {
    return !ticking;
  }

  /** Its place in the order in which connections opened. Until it opens, it comes last. */
  int number() {
    return number;
  }

  LeaseTerm leaseTerm() {
    return leases.term();
  }

  ReadPipeline pipeline() {
    return pipeline;
  }

  /** The read that keys for this server may still join, as their owner or as their backup. */
  @Nullable KeysCall gathering(boolean backup) {
    return backup ? gatheringAsBackup : gatheringAsOwner;
  }

  void gather(boolean backup, @Nullable KeysCall read) {
    if (backup) {
      gatheringAsBackup = read;
    } else {
      gatheringAsOwner = read;
    }
  }

  void start(Call call) {
    enqueue(call, waiting);
  }

  void startRead(Call read) {
    enqueue(read, waitingReads);
  }

  void startWrite(Call write) {
    enqueue(write, waitingWrites);
  }

  /**
   * Whether the server should soon read a write that has this much time left. If not, a ping finds
   * out how far it has read, which the replies to writes show only once storage has answered.
   */
  boolean keepsPaceWith(long leftNanos) {
    if (writePace.hasRoom(clock.nanos(), leftNanos, pipeline.fastestReplyNanos())) {
      return true;
    }
    timesPaced++;
    ping();
    return false;
  }

  /** How often it has not {@linkplain #keepsPaceWith kept pace}. */
  int timesPaced() {
    return timesPaced;
  }

  WriteWindows writeWindows() {
    return writeWindows;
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

  /** Asks for a sign of life, which also extends the leases and tells the server's map epoch. */
  void ping() {
    if (state == State.OPEN && !pinging) {
      pinging = true;
      send(new Ping());
    }
    beBusy();
  }

  /**
   * A time of this client's clock as the server's clocks have it, or a little earlier. Null if the
   * server has not told its time lately, or is too old to.
   */
  @Nullable Deadline deadline(long untilNanos) {
    return serverClock.deadline(untilNanos, clock.nanos());
  }

  /** False once the server has turned out to be of a release that has none. */
  boolean takesDeadlines() {
    return takesDeadlines;
  }

  /** Writes wait for the reply. The link must be open. */
  void askTime() {
    timeCall = new TimeCall();
    send(timeCall);
    beBusy();
  }

  /** The reply to a read that is on its way will do as well. */
  private void keepLeases() {
    if (pipeline.isAnswered() && listener.mayPingForLeases()) {
      ping();
    }
  }

  /** Asks for whatever follows {@code epoch}, now or whenever there is something. */
  void awaitMap(long epoch) {
    if (state == State.OPEN && epoch < awaitedEpoch) {
      awaitedEpoch = epoch;
      link.send(++lastCall, new Request.AwaitMap(epoch));
    }
  }

  /** Sends a request that has no reply, ahead of the reads that wait, or drops it if it cannot. */
  void tell(Request request) {
    if (state == State.OPEN && problem == null) {
      link.send(request);
    }
  }

  private void beBusy() {
    if (!ticking) {
      ticking = true;
      lookedNanos = clock.nanos();
      listener.onBusy(this);
    }
  }

  private void send(Call call) {
    listener.onSending(this);
    call.sentNanos = clock.nanos();
    call.sentMillis = clock.wallMillis();
    sent.put(++lastCall, call);
    link.send(lastCall, call.send());
  }

  @Override
  public void onOpen() {
    state = State.OPEN;
    number = listener.onOpened(clock.nanos() - heardNanos);
    stalled = false;
    problem = null;
    quietTicks = 0;
    askTime();
    onWritable();
    listener.onAvailabilityChanged(this);
  }

  @Override
  public void onWritable() {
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
        pipeline.sent(lastCall, read.sentNanos);
      }
    }
    while (!waitingWrites.isEmpty() && mayWrite()) {
      Call write = waitingWrites.element();
      if (!write.abandoned() && write.prepare()) {
        send(waitingWrites.remove());
        writePace.sent(lastCall, write.pacedBytes());
      } else if (write.abandoned()) {
        waitingWrites.remove();
      } else {
        break;
      }
    }
  }

  private boolean mayWrite() {
    noteStall();
    return state == State.OPEN && link.writable() && timeCall == null;
  }

  /**
   * While this client stood still with calls open, the server may have closed the link. The outcome
   * of a write that left on it would be unknown, so writes wait for the reply to a new question. It
   * asks for the time, since a reading that has lain unread would make their deadlines early.
   */
  private void noteStall() {
    long nowNanos = clock.nanos();
    if (ticking && nowNanos - lookedNanos > STALL_NANOS && !sent.isEmpty()) {
      askTime();
    }
    lookedNanos = nowNanos;
  }

  /** Only the newest read can still grow. */
  private boolean nextReadMayLeave() {
    Call next = waitingReads.peek();
    if (next == null) {
      return false;
    }
    return pipeline.admits(next.full() || waitingReads.size() > 1, clock.nanos());
  }

  @Override
  public void onMessage(long callNumber, CacheMessage message) {
    if (message instanceof Reply.Recall recall) {
      // No sign of life: a server that cannot hear us can still send these.
      listener.onRecall(recall.keyHashes());
      if (recall.isAwaited()) {
        link.send(new Request.Recalled(recall.number()));
      }
    } else if (message instanceof Reply.NewMap newMap) {
      awaitedEpoch = NOT_AWAITING;
      listener.onMapUpdate(this, newMap.update());
    } else if (message instanceof Reply.Time time) {
      serverClock.heard(time, clock.nanos());
      if (sent.containsKey(callNumber)) {
        onReply(callNumber, time);
      }
      onWritable();
    } else if (message instanceof Reply.SharedValue shared) {
      Reply.SharedValue expanded = shared.expanded();
      shared.askers().forEach(asker -> onReply(asker.call(), expanded.to(asker)));
      onWritable();
    } else if (message instanceof Reply reply) {
      onReply(callNumber, reply);
      onWritable();
    } else {
      close(Closure.lost("the server sent a request"));
    }
  }

  private void onReply(long callNumber, Reply reply) {
    quietTicks = 0;
    if (problem != null) {
      problem = null;
      listener.onAvailabilityChanged(this);
    }
    long nowNanos = clock.nanos();
    pipeline.reached(callNumber, nowNanos);
    writePace.reached(callNumber, nowNanos, pipeline.fastestReplyNanos());
    heardNanos = nowNanos;
    stalled = false;
    Call call = sent.get(callNumber);
    if (call == null) {
      return;
    }
    call.repliedNanos = nowNanos;
    call.repliedMillis = clock.wallMillis();
    pipeline.replyTook(nowNanos - call.sentNanos);
    call.fastestNanos = pipeline.fastestReplyNanos();
    if (reply instanceof Reply.Answers answers) {
      call.trace = answers.trace();
      call.queuedNanos = transits.queuedNanos(call.trace, call.sentNanos);
      leases.extend(call, answers.leaseNanos());
      listener.onEpochSeen(this, answers.mapEpoch());
    } else if (reply instanceof Reply.Pong pong) {
      leases.extend(call, pong.leaseNanos());
      listener.onEpochSeen(this, pong.mapEpoch());
    } else if (reply instanceof Reply.Listed listed) {
      PageCopy.Answer about = listed.copy();
      if (about != null) {
        leases.extend(call, about.leaseNanos());
      }
      listener.onEpochSeen(this, listed.mapEpoch());
    } else if (reply instanceof Reply.Refused refused) {
      listener.onEpochSeen(this, refused.mapEpoch());
    }
    if (call.onReply(reply)) {
      sent.remove(callNumber);
    }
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
      waitingWrites.removeIf(Call::abandoned);
      sent.values().removeIf(Call::abandoned);
    }
    boolean expecting = isExpecting();
    quietTicks = expecting ? quietTicks + 1 : 0;
    // A read with no reply is a probe itself. A ping could not pass it, and would add to the queue.
    if (quietTicks >= PROBE_TICKS && pipeline.isAnswered()) {
      ping();
    }
    if (quietTicks >= GIVE_UP_TICKS) {
      close(Closure.lost("the server does not answer"));
    } else if (quietTicks >= silentTicks() && problem == null && !mayBeTransferring()) {
      fallSilent();
    }
    if (expecting && problem == null) {
      watchForStall();
    }
    ticking = expecting;
    return ticking;
  }

  /**
   * A distant server gets two round trips more, and a crowded one some of its usual waits. A link
   * that is opening gets twice what the last one took: handshakes are slow when many are made at
   * once, and turning to the backups would only start more.
   */
  private long silentTicks() {
    if (state == State.CONNECTING) {
      return SILENT_TICKS + ticksIn(2 * listener.handshakeNanos());
    }
    return Math.max(
        SILENT_TICKS + 2 * pipeline.fastestReplyNanos() / Ticker.TICK_NANOS,
        ticksIn(TIMES_THE_USUAL_WAIT * pipeline.usualWaitNanos()));
  }

  private static long ticksIn(long nanos) {
    return Math.min(MAX_SLOWNESS_NANOS, nanos) / Ticker.TICK_NANOS;
  }

  /** Taking this for silence would have the backups fetch the large value from storage as well. */
  private boolean mayBeTransferring() {
    return quietTicks < TRANSFER_TICKS && sent.values().stream().anyMatch(Call::isLarge);
  }

  boolean isExpecting() {
    return state == State.CONNECTING
        || !sent.isEmpty()
        || !pipeline.isAnswered()
        || !waiting.isEmpty()
        || !waitingWrites.isEmpty()
        || !waitingReads.isEmpty();
  }

  /** Does what a tick would do, for a connection that is not {@link #isExpecting}. */
  void stopTicking() {
    quietTicks = 0;
    ticking = false;
  }

  private void watchForStall() {
    long nowNanos = clock.nanos();
    long quietNanos = Math.min(nowNanos - heardNanos, pipeline.longestWaitNanos(nowNanos));
    boolean stalls =
        state == State.CONNECTING
            ? quietTicks >= SILENT_TICKS
            : quietNanos >= Ticker.TICK_NANOS + 2 * pipeline.fastestReplyNanos();
    if (stalls && !stalled) {
      stalled = true;
      sent.forEach((number, call) -> {
        if (pipeline.isAhead(number)) {
          call.onStall();
        }
      });
      waitingReads.forEach(Call::onStall);
    }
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
    Reason reason = closure.rejected() ? Reason.DENIED : Reason.UNAVAILABLE;
    Failure why = new Failure(reason, address + ": " + closure.reason());
    state = State.CLOSED;
    problem = why;
    leases.dropAll();
    listener.onAvailabilityChanged(this);
    List<Call> unanswered = List.copyOf(sent.values());
    sent.clear();
    unanswered.forEach(call -> call.onLost(why));
    loseWaiting(why);
  }

  private void loseWaiting(Failure why) {
    for (Queue<? extends Call> queue : List.of(waiting, waitingReads, waitingWrites)) {
      while (!queue.isEmpty()) {
        queue.remove().onLost(why);
      }
    }
  }

  private final class TimeCall extends Call {
    @Override
    Request send() {
      return new Request.AskTime();
    }

    @Override
    boolean onReply(Reply reply) {
      if (equals(timeCall)) {
        timeCall = null;
        lookedNanos = repliedNanos;
      }
      takesDeadlines = reply instanceof Reply.Time;
      return true;
    }

    @Override
    void onLost(Failure why) {}

    @Override
    boolean abandoned() {
      return false;
    }
  }

  private final class Ping extends Call {
    @Override
    Request send() {
      return new Request.Ping();
    }

    @Override
    boolean onReply(Reply reply) {
      pinging = false;
      return true;
    }

    @Override
    void onLost(Failure why) {}

    @Override
    boolean abandoned() {
      return false;
    }
  }
}
