package dev.rangefence.core.link;

import dev.rangefence.core.time.Loop;

/**
 * One end of a connection. The other end gets some prefix of what was sent, in order, once. Use it
 * on its {@link #loop} only. No method calls back into the {@link Receiver} before it returns.
 */
public interface Link<M> {
  Loop loop();

  /** Who is at the other end. Known from {@link Receiver#onOpen} on. */
  Peer peer();

  /** The newest formats that the other end reads. Known from {@link Receiver#onOpen} on. */
  default ClusterVersion peerVersion() {
    return ClusterVersion.CURRENT;
  }

  /**
   * Encodes {@code message} now, and sends it together with whatever else the loop's current work
   * produces. Before the link opens it is kept back, and after it closes it is dropped.
   *
   * @param call a number that travels with the message, to match a reply to its request
   * @throws IllegalArgumentException if the message is too large for a frame; nothing is sent
   */
  void send(long call, M message);

  /**
   * The same for a large message whose codec offers its values to {@code splices}. The link may
   * then send it at once without copying them. Their memory must not change during this call.
   */
  default void send(long call, M message, Splices splices) {
    send(call, message);
  }

  /** Sends a message that belongs to no call. */
  default void send(M message) {
    send(0, message);
  }

  /**
   * False while the peer is behind with reading. Senders should then wait for {@link
   * Receiver#onWritable}, or shed; a link whose backlog keeps growing is closed. The accepting end
   * also stops reading requests meanwhile.
   */
  boolean writable();

  /**
   * False while the replies that wait on all of this process's links leave no room for one of this
   * size. Refuse the request then. There is always room for a small reply.
   */
  default boolean hasRoomFor(long bytes) {
    return true;
  }

  /** Stops or resumes reading. Messages that were already read may still be delivered. */
  void pauseReads(boolean paused);

  /** Closes, after handing over what the network takes at once. No further message is delivered. */
  void close();
}
