package dev.rangefence.net.internal;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Splices;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A link on a {@link Wire}: its frames, its budgets and its cluster. All but {@link #beforeBytes}
 * runs inside the loop. What a turn of the loop sends leaves behind that turn's other work, so an
 * idle link adds no delay and a busy one batches by itself.
 */
final class SocketLink<M> implements Link<M>, Wire.Owner, FrameReader.Sink {
  /** A batch of this size goes out at once, before it outgrows the processor's cache. */
  private static final int EAGER_FLUSH_BYTES = 768 << 10;

  private static final long MAX_BACKLOG_BYTES = 256L << 20;
  private static final Duration STALLED = Duration.ofMillis(500);
  private static final Closure UNREAD = Closure.lost("the other end does not read");

  private final Protocol<M> protocol;
  private final NettyLoop loop;
  private final Affiliation affiliation;
  private final Wire wire;
  private final Ending ending;
  private final FrameReader reader = new FrameReader(this);
  private final PreparedFrames<M> prepared = new PreparedFrames<>();

  /** Only the accepting end has one. */
  private final @Nullable Backlog backlog;

  private Receiver<M> receiver = (call, message) -> {};
  private @Nullable Peer peer;
  private ClusterVersion peerVersion = ClusterVersion.V0_3;
  private @Nullable ClusterId cluster;
  private @Nullable UsersGossip gossip;

  /** The handshake's deadline, and then the watch on this process's cluster. */
  private Timer watch = Timer.NONE;

  private FrameBudget budget = FrameBudget.UNLIMITED;
  private boolean behind;
  private boolean readsPaused;
  private boolean awaiting;
  private boolean watchingFrame;
  private boolean watchingBacklog;
  private boolean arrived;

  /** Set last in {@link #onBytes}, which may first run beside the reading job. */
  private volatile boolean betweenFrames;

  SocketLink(
      Channel channel,
      Protocol<M> protocol,
      Loop loop,
      Affiliation affiliation,
      @Nullable Backlog backlog) {
    this.protocol = protocol;
    this.loop = (NettyLoop) loop;
    this.affiliation = affiliation;
    this.backlog = backlog;
    this.wire = this.loop.newWire(this);
    this.ending = new Ending(channel, goodbye -> sendControl(Control.CALL, goodbye), this::onEnd);
  }

  void deliverTo(Receiver<M> receiver) {
    this.receiver = receiver;
    if (receiver instanceof Receiver.Shedding && budget.equals(FrameBudget.UNLIMITED)) {
      budget = FrameBudget.OF_NODES;
    }
  }

  void chargeTo(FrameBudget budget) {
    this.budget = budget;
  }

  void endUnlessOpenIn(Duration timeout) {
    watch = loop.schedule(timeout, () -> end(Closure.lost("no handshake in time")));
  }

  /** For Netty's thread, outside the loop's lock. */
  void attach(Socket socket, @Nullable Cipher cipher) {
    wire.attach(socket, cipher);
  }

  /**
   * For the same thread, before it polls again. Runs {@code open}, which must {@link #identify} the
   * peer, and then delivers what arrived with the handshake.
   */
  void begin(Runnable open, ByteBuf early) {
    loop.crew()
        .runInside(() -> {
          try {
            if (!ending.ended()) {
              open.run();
              announceOpen();
              onBytes(early);
            }
          } catch (Throwable thrown) {
            ending.fail(thrown);
          }
        });
  }

  /**
   * Marks the handshake as done, which lets messages out while this process is in {@code cluster}.
   */
  void identify(
      Peer peer,
      @Nullable ClusterId cluster,
      ClusterVersion version,
      @Nullable UsersGossip gossip) {
    this.peerVersion = version;
    this.peer = gossip == null ? peer : gossip.peer();
    this.gossip = gossip;
    Control.Users news = gossip == null || wire.outbox().isEmpty() ? null : gossip.news();
    if (news != null) { // Ahead of what was kept back during the handshake.
      wire.outbox().prepend(Control.CALL, Control.CODEC, news, Control.MAX_FRAME_BYTES);
    }
    this.cluster = cluster;
    watch.cancel();
    watch = affiliation.watch(() -> loop.execute(this::isOver));
  }

  /**
   * Ends the link if this process has changed clusters, which another thread may just have done.
   */
  private boolean isOver() {
    if (peer != null && !affiliation.permits(protocol, cluster)) {
      end(Affiliation.changed());
    }
    ending.finish();
    return ending.ended();
  }

  private void announceOpen() {
    if (!isOver()) {
      behind = false;
      wire.flush();
      updateReading();
      receiver.onOpen();
    }
  }

  /** Sends one of the transport's own messages at once. */
  void sendControl(long call, Control message) {
    if (peer != null) { // Or what was kept back would leave on a link that never opened.
      wire.outbox().append(call, Control.CODEC, message, Control.MAX_FRAME_BYTES);
      wire.flush();
    }
  }

  @Override
  public FrameBudget budget() {
    return budget;
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public Peer peer() {
    return requireNonNull(peer, "the link is not open");
  }

  @Override
  public ClusterVersion peerVersion() {
    return peerVersion;
  }

  @Override
  public void send(long call, M message) {
    append(call, message, null);
  }

  @Override
  public void send(long call, M message, Splices splices) {
    append(call, message, peer != null && wire.takesSplices() ? splices : null);
  }

  private void append(long call, M message, @Nullable Splices splices) {
    if (!loop.inLoop()) {
      throw new IllegalStateException("a link was used off its loop");
    }
    if (isOver()) {
      return;
    }
    try {
      Control.Users news = gossip == null ? null : gossip.news();
      if (news != null) {
        wire.outbox().append(Control.CALL, Control.CODEC, news, Control.MAX_FRAME_BYTES);
      }
      if (splices != null) {
        splices.open();
      }
      onBatched(
          wire.outbox().append(call, protocol.codec(), message, protocol.maxFrameBytes(), splices),
          splices);
    } catch (OutOfMemoryError e) {
      // The error may end only the link that is being read, and this one would go on with a gap.
      ending.tear();
      throw e;
    } finally {
      if (splices != null) {
        splices.close();
      }
    }
  }

  private void onBatched(int bytes, @Nullable Splices splices) {
    if (splices == null || splices.bytes() == 0) {
      onBatched(bytes);
      return;
    }
    wire.flush(splices); // Before anything else, since even a goodbye would take the batch along.
    if (wire.unsentBytes() > MAX_BACKLOG_BYTES) {
      end(UNREAD);
    }
  }

  private void onBatched(int bytes) {
    if (bytes + wire.unsentBytes() > MAX_BACKLOG_BYTES) {
      end(UNREAD);
    } else if (peer == null) {
      behind = bytes >= Sockets.HIGH_WATER_BYTES;
    } else if (bytes >= EAGER_FLUSH_BYTES) {
      wire.flush();
    } else {
      wire.flushSoon();
    }
  }

  @Override
  public boolean writable() {
    return !behind && !ending.ended();
  }

  @Override
  public boolean hasRoomFor(long bytes) {
    return (backlog == null ? Backlog.EMPTY : backlog).hasRoomFor(bytes);
  }

  @Override
  public void onBacklog() {
    if (ending.ended()) {
      return;
    }
    long bytes = wire.unsentBytes();
    if (backlog != null && !backlog.hold(bytes)) {
      end(UNREAD);
      return;
    }
    boolean was = behind;
    behind =
        bytes > (was ? Sockets.HIGH_WATER_BYTES / 2 : Sockets.HIGH_WATER_BYTES)
            || (backlog != null && !backlog.mayGrow());
    updateReading();
    if (was && !behind) {
      loop.execute(this::resumeWriting); // This can be called inside a send.
    }
    if (backlog != null && bytes > 0 && !watchingBacklog) {
      loop.schedule(Backlog.LOOK, this::lookAtBacklog);
      watchingBacklog = true;
    }
  }

  private void resumeWriting() {
    if (writable()) {
      receiver.onWritable();
    }
  }

  private void lookAtBacklog() {
    watchingBacklog = false;
    if (requireNonNull(backlog).hasStalled(wire.progress())) {
      end(UNREAD);
    }
    onBacklog();
  }

  @Override
  public void pauseReads(boolean paused) {
    readsPaused = paused;
    updateReading();
  }

  /** Only the accepting end stops for its own backlog. If both did, they could deadlock. */
  private void updateReading() {
    if (peer != null) {
      wire.pause(readsPaused || (backlog != null && behind));
    }
  }

  @Override
  public void beforeBytes(ByteBuf bytes) {
    if (betweenFrames
        && receiver instanceof Receiver.Preparing<M> preparing
        && preparing.wantsToPrepare()) {
      prepared.prepare(bytes, protocol.codec(), preparing);
    }
  }

  /** A failure ends the link before the loop's lock is left, so that no task finds a gap. */
  @Override
  public void onBytes(ByteBuf bytes) {
    try {
      if (!isOver()) {
        arrived = true;
        reader.read(bytes);
        awaitUnfinished();
        watchUnfinished();
      }
    } catch (Throwable thrown) {
      ending.fail(thrown);
    } finally {
      prepared.clear();
      betweenFrames = reader.isBetweenFrames();
    }
  }

  private void awaitUnfinished() {
    int bytes = reader.awaitedBytes();
    if (bytes > 0 || awaiting) {
      awaiting = bytes > 0;
      wire.await(bytes, reader.lendUnfinished());
    }
  }

  /** A sender that stops in the middle of a large frame must not keep others' frames out. */
  private void watchUnfinished() {
    if (!watchingFrame && reader.holdsBudget()) {
      watchingFrame = true;
      arrived = false;
      loop.schedule(STALLED, this::lookAtUnfinished);
    }
  }

  private void lookAtUnfinished() {
    watchingFrame = false;
    if (!arrived && reader.holdsBudget() && budget.isScarce()) {
      try {
        reader.dropUnfinished();
      } catch (FrameBudget.Exhausted indispensable) {
        ending.fail(indispensable);
      }
    }
    watchUnfinished();
  }

  @Override
  public boolean wants(int bytes) {
    return !(receiver instanceof Receiver.Shedding<M> shedding) || shedding.wants(bytes);
  }

  @Override
  public void onDropped(long call) {
    if (call == 0 || call == Control.CALL || !(receiver instanceof Receiver.Shedding<M> shedding)) {
      throw new FrameBudget.Exhausted();
    } else if (!isOver()) {
      shedding.onDropped(call);
    }
  }

  @Override
  public int maxFrameBytes() {
    return Math.max(Control.MAX_FRAME_BYTES, protocol.maxFrameBytes());
  }

  @Override
  public void onFrame(long call, ByteBuf body) {
    if (isOver()) {
      return;
    }
    if (call != Control.CALL) {
      if (gossip != null) {
        gossip.onMessage();
      }
      M message = prepared.take(body);
      receiver.onMessage(call, message == null ? protocol.codec().decode(body) : message);
    } else {
      onControl(Control.CODEC.decode(body));
    }
  }

  private void onControl(Control message) {
    if (message instanceof Control.Users news && gossip != null) {
      gossip.onNews(news);
    } else if (message instanceof Control.Goodbye goodbye) {
      // A request may have been acted on, whatever the peer thought of a later one.
      end(Closure.lost(goodbye.why().reason()));
    } else {
      throw new MalformedException("a second handshake");
    }
  }

  @Override
  public void close() {
    if (peer != null && !ending.ended()) {
      wire.flush();
    }
    end(Closure.lost("closed by this end"));
  }

  void end(Closure why) {
    ending.end(why);
  }

  @Override
  public void onOver(@Nullable Throwable failure) {
    ending.fail(failure);
  }

  /** The reader is released later, since a frame of its own may be in the receiver's hands. */
  private void onEnd(Closure why) {
    wire.close();
    watch.cancel();
    if (backlog != null) {
      backlog.hold(0);
    }
    loop.execute(() -> {
      reader.release();
      receiver.onClosed(why);
    });
  }
}
