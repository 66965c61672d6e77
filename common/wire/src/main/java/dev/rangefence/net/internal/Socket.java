package dev.rangefence.net.internal;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A connected socket that never blocks. Its {@link Wire} makes one call at a time. */
interface Socket {
  /** Hears of the socket on Netty's thread, outside the loop's lock. */
  interface Listener {
    /**
     * @param hungUp whether the stream's end has arrived, behind whatever is unread
     */
    void onReadable(boolean hungUp);

    void onWritable();

    /** The socket is closed as soon as this returns, and its number may then be another's. */
    void onClosing();
  }

  /** A socket that can take bytes from many places in one system call. */
  interface Gathering extends Socket {
    /** Returns how many it took, and moves no position. It promises no event about new room. */
    long write(ByteBuffer[] direct) throws IOException;
  }

  /** Begins to report events. */
  void start(Listener listener);

  /**
   * Appends what has arrived and fits. If that fills {@code into}, no event may tell of the rest.
   *
   * @return false at the end of the stream
   */
  boolean read(ByteBuf into) throws IOException;

  /** Takes as much as there is room for. If some is left, an event tells of new room. */
  void write(ByteBuf from) throws IOException;

  /** Says that so many bytes are certain to come, and that fewer are not worth an event. */
  void await(int bytes);
}
