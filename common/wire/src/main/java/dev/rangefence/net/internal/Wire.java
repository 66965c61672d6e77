package dev.rangefence.net.internal;

import dev.rangefence.core.link.Splices;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one link, between its frames and its socket. Any thread of the loop's {@link Crew}
 * may move them, outside the loop's lock.
 *
 * <ul>
 *   <li>This object's monitor guards the socket, the cipher and the backlog. So batches leave whole
 *       and in order, and nothing uses a socket or a session that has been closed.
 *   <li>One job reads and delivers. It runs on one thread at a time, which keeps the order.
 *   <li>The monitor may be taken inside the loop's lock, and never the other way round.
 *   <li>A send that throws is the last, and so is a read. Neither takes memory to note, so no byte
 *       ever follows a gap (R6).
 * </ul>
 */
final class Wire implements Socket.Listener {
  /** Hears of the wire inside the loop. */
  interface Owner {
    /** The only call outside the loop. With spare threads, it comes before {@link #onBytes}. */
    default void beforeBytes(ByteBuf bytes) {}

    /** The bytes are valid during this call only. */
    void onBytes(ByteBuf bytes);

    /** {@link #unsentBytes} may have changed. */
    void onBacklog();

    /** Nothing more will arrive. With no failure, the stream has just ended. It may come again. */
    void onOver(@Nullable Throwable failure);
  }

  /** More than TLS can have taken from the socket and not passed on. */
  private static final int HELD_BY_TLS_BYTES = 2 * Cipher.RECORD_BYTES;

  private final Crew crew;
  private final Buffers buffers;
  private final Owner owner;
  private final Outbox outbox;
  private final Jobs.Job reading = new Jobs.Job(this::read);
  private final Runnable flush = this::flush;
  private final Jobs.Job flushing = new Jobs.Job(flush);
  private final Runnable deliver = this::deliver;
  private final Runnable tellOver = this::tellOver;
  private final Runnable tellBacklog;

  // Guarded by the monitor. There is a socket from the end of the handshake until the close.
  private final Unsent unsent = new Unsent();
  private @Nullable Socket socket;
  private @Nullable Cipher cipher;
  private @Nullable ByteBuf lent;
  private boolean closed;

  /** Set for each send, and cleared only if that ends well. */
  private boolean mute;

  // The reading job's own.
  private ByteBuf arrived = Unpooled.EMPTY_BUFFER;
  private boolean borrowed;
  private boolean more;

  /** Guarded by the loop. While it is set, a flush is about to follow. */
  private boolean delivering;

  private volatile boolean paused = true;
  private volatile boolean hungUp;
  private volatile boolean over;
  private volatile @Nullable Throwable failure;
  private volatile long unsentBytes;

  Wire(Crew crew, Buffers buffers, Owner owner) {
    this.buffers = buffers;
    this.crew = crew;
    this.owner = owner;
    this.outbox = new Outbox(buffers);
    this.tellBacklog = owner::onBacklog;
  }

  /** Takes over a connection, with reading paused. It will release the cipher. */
  synchronized void attach(Socket opened, @Nullable Cipher session) {
    cipher = session;
    if (closed) {
      close();
    } else {
      opened.start(this);
      socket = opened;
    }
  }

  /** Nothing may be added once the owner has closed the wire. */
  Outbox outbox() {
    return outbox;
  }

  /** Has the batch leave behind the loop's current work. Inside the loop. */
  void flushSoon() {
    if (!crew.visit().takeFlush(flush) && !delivering) {
      crew.add(flushing);
    }
  }

  /** Hands the socket what it takes at once, and keeps the rest. It never throws. */
  void flush() {
    flush(null);
  }

  /**
   * Whether a batch may have gaps until the caller flushes it. A spare thread could take it sooner,
   * and a cipher gains nothing by them (journal/large-values-without-a-copy.md).
   */
  synchronized boolean takesSplices() {
    return socket instanceof Socket.Gathering && cipher == null && !crew.hasSpares();
  }

  /** The same for a batch with gaps, if there are splices. It keeps none of their memory. */
  void flush(@Nullable Splices splices) {
    try {
      if ((!outbox.isEmpty() || unsentBytes > 0) && send(splices)) {
        crew.runInside(tellBacklog);
      }
    } catch (Throwable thrown) {
      end(thrown);
    }
  }

  /** Says whether the backlog has changed. */
  private synchronized boolean send(@Nullable Splices splices) throws IOException {
    if (socket == null || mute) {
      return false;
    }
    long before = unsentBytes;
    mute = true;
    unsent.retry(socket);
    ByteBuf full = outbox.take();
    if (full != null) {
      try {
        if (splices == null) {
          sendBatch(full, socket);
        } else {
          unsent.send(full, splices, (Socket.Gathering) socket);
        }
      } finally {
        buffers.giveBack(full);
      }
    }
    unsentBytes = unsent.bytes();
    if (before == 0 && unsentBytes > 0) {
      unsent.retry(socket); // An event that came before the line above has found nothing to do.
      unsentBytes = unsent.bytes();
    }
    mute = false;
    return before + unsentBytes > 0;
  }

  private void sendBatch(ByteBuf full, Socket to) throws IOException {
    while (cipher != null && full.isReadable()) {
      ByteBuf sealed = buffers.sealed();
      cipher.seal(full, Math.min(full.readableBytes(), Buffers.PIECE_BYTES), sealed);
      unsent.send(sealed, to);
    }
    if (full.isReadable()) {
      unsent.send(full, to);
    }
  }

  long unsentBytes() {
    return unsentBytes;
  }

  synchronized long progress() {
    return unsent.progress();
  }

  @Override
  public void onWritable() {
    if (unsentBytes > 0) {
      crew.add(flushing);
    }
  }

  /** Inside the loop. A peer that has hung up is read to its end anyway. */
  void pause(boolean now) {
    boolean resumes = paused && !now;
    paused = now;
    if (resumes) {
      crew.add(reading);
    }
  }

  /**
   * Says how much is certain to come of a frame.
   *
   * @param frame takes the next bytes if there is no cipher, and is then released
   */
  synchronized void await(int bytes, @Nullable ByteBuf frame) {
    if (socket != null && cipher == null) {
      lent = frame;
    } else if (frame != null) {
      frame.release();
    }
    if (socket != null) {
      socket.await(cipher == null ? bytes : bytes - HELD_BY_TLS_BYTES);
    }
  }

  @Override
  public void onReadable(boolean ended) {
    if (ended) {
      hungUp = true;
    }
    if (crew.hasSpares()) {
      crew.add(reading);
    } else {
      read();
    }
  }

  /** Replies leave before the thread turns to another link, while their bytes are in its cache. */
  private void read() {
    if (over || (paused && !hungUp)) {
      return;
    }
    try {
      boolean lasts = receive();
      if (arrived.isReadable()) {
        if (crew.hasSpares() && (Knob.v & 1) != 0) {
          owner.beforeBytes(arrived);
        }
        crew.runInside(deliver);
        flush();
      }
      if (!lasts) {
        end(null);
      } else if (more) {
        crew.add(reading);
      }
    } catch (Throwable thrown) {
      end(thrown);
    } finally {
      if (borrowed) {
        borrowed = false;
        arrived.release();
      }
    }
  }

  /** Fills {@link #arrived}, and says whether the stream goes on. */
  private synchronized boolean receive() throws IOException {
    if (socket == null) {
      arrived = Unpooled.EMPTY_BUFFER;
      return false;
    }
    arrived = lent == null ? buffers.plain() : lent;
    borrowed = lent != null;
    lent = null;
    ByteBuf raw = cipher == null ? arrived : buffers.sealed();
    int before = raw.writerIndex();
    boolean lasts = socket.read(raw);
    boolean any = raw.writerIndex() > before;
    more = any && (hungUp || !raw.isWritable());
    return (cipher != null && any) ? cipher.open(raw, arrived) : lasts;
  }

  private void deliver() {
    delivering = true;
    try {
      owner.onBytes(arrived);
    } finally {
      delivering = false;
    }
  }

  @Override
  public void onClosing() {
    close();
    end(null);
  }

  private void end(@Nullable Throwable thrown) {
    if (thrown != null) {
      failure = thrown;
    }
    over = true;
    crew.runInside(tellOver);
  }

  private void tellOver() {
    Throwable thrown = failure;
    failure = null;
    owner.onOver(thrown);
  }

  /** Lets go of everything. Once this has returned, no thread uses the socket. */
  synchronized void close() {
    closed = true;
    socket = null;
    unsentBytes = 0;
    unsent.release();
    outbox.discard();
    ByteBuf frame = lent;
    lent = null;
    if (frame != null) {
      frame.release();
    }
    Cipher session = cipher;
    cipher = null;
    if (session != null) {
      session.release();
    }
  }
}
