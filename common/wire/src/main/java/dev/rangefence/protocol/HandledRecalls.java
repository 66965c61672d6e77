package dev.rangefence.protocol;

/**
 * Tells whether a recall on one link has been lost (R6). After that, a reply would renew a lease
 * that its server has forgotten, and the acknowledgement of a later recall would let the write
 * through at once.
 */
public final class HandledRecalls {
  private long handled;

  public void countHandled() {
    handled++;
  }

  /** Whether the server had sent more recalls before this message than have been handled. */
  public boolean showsLoss(long callNumber, CacheMessage message) {
    return recallsBefore(callNumber, message) > handled;
  }

  private static long recallsBefore(long callNumber, CacheMessage message) {
    if (message instanceof Reply.Answers answers) {
      return answers.recalls();
    } else if (message instanceof Reply.Pong pong) {
      return pong.recalls();
    }
    return message instanceof Reply.Recall ? callNumber - 1 : 0;
  }
}
