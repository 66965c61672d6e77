package dev.rangefence.client;

/**
 * A {@link ValueReader} that takes each answer as soon as it arrives, before the snapshot is
 * proven, so that the client never has to copy a value. It suits readers that parse each value into
 * its own place. <strong>No answer is final until the read has ended without a failure</strong>:
 * don't act on one before that.
 *
 * <p>Calls come in any order, on the caller's thread or the client's loop, but never on both at
 * once.
 */
public interface ProvisionalReader extends ValueReader {
  /** The key at {@code index} has changed. Forget its answer; the next call gives another. */
  void withdrawn(int index);

  /**
   * A value of 1 MiB or more is about to be fetched for the key at {@code index}. Throw to end the
   * read instead. This is only advice: the value may change meanwhile, or come unannounced.
   */
  default void coming(int index, int length) {}
}
