package dev.rangefence.core.link;

/** Hears what happens on one link, on that link's loop. */
public interface Receiver<M> {
  /** The handshake is done. If a link closes without this, nothing sent on it left this process. */
  default void onOpen() {}

  void onMessage(long call, M message);

  /** The link has room again. */
  default void onWritable() {}

  /** The last call on every link, whichever end closed it. */
  default void onClosed(Closure why) {}

  /**
   * One that can do some of its work on a message outside a loop that is a lock. Any of the loop's
   * threads may call these, beside its other work. A message may also come unprepared, or be
   * prepared and never come.
   */
  interface Preparing<M> extends Receiver<M> {
    boolean wantsToPrepare();

    /** It may touch nothing but the message. */
    void prepare(M message);
  }

  /** One that can do without a call's message. The link of any other closes if one does not fit. */
  interface Shedding<M> extends Receiver<M> {
    /** Stands for a large message that was dropped unread, since the process had no room for it. */
    void onDropped(long call);

    /** False if a message of this size would be refused anyway, and so is not worth gathering. */
    default boolean wants(int bytes) {
      return true;
    }
  }
}
