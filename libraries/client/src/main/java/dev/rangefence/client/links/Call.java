package dev.rangefence.client.links;

import dev.rangefence.client.operations.Failure;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;

/** One request on one connection. It is waiting, then sent, and it is sent at most once. */
public abstract class Call {
  /** The clocks just before the request left, from which its reply's lease counts (R1). */
  public long sentNanos;

  long sentMillis;

  /** The clocks once the reply in hand had arrived, the wall clock read last. */
  public long repliedNanos;

  public long repliedMillis;

  /** For {@code SlowQueries}: what the reply in hand tells of its time, and the link's best. */
  public long trace;

  public long queuedNanos;
  public long fastestNanos;

  /** When it was found unable to leave at once. */
  long heldNanos;

  /** For {@link ReadSpacing}: how many queries share it, and when the last of them began. */
  public int queries;

  public long joinedNanos;

  /** Called once, at the moment of sending. */
  public abstract Request send();

  /** Returns whether this was the call's last reply. */
  public abstract boolean onReply(Reply reply);

  /** No reply will come. It is certain that nothing left only if {@link #send} was not called. */
  public abstract void onLost(Failure why);

  /** The server has become slow before it got to this. It sends nothing inside this call. */
  public void onSlow() {}

  /** The server would count as silent, but for a large value. */
  public void onMute() {}

  /** The server has gone silent since this was sent. It may answer yet. */
  public void onSilence(Failure why) {}

  /** It was sent and then abandoned, and its reply will be ignored. */
  public void onPurged() {}

  /** The bytes of the large values that it is about, which may keep the link or the server busy. */
  public long largeBytes() {
    return 0;
  }

  /** How long a slow link may need to carry it to the server. */
  public long sendingNanos() {
    return 0;
  }

  /** How many keys it reads. */
  public int keys() {
    return 0;
  }

  /** Whether every value of its reply will be wanted on the heap. */
  public boolean keepsValues() {
    return false;
  }

  /** How many of them are still to be answered, once the first reply has come. */
  public int missedKeys() {
    return 0;
  }

  /** False if more keys can join it for as long as it waits. */
  public boolean full() {
    return true;
  }

  /** Whether nobody waits for the reply any longer. */
  public abstract boolean abandoned();

  /** No answer of the reply in hand ended before this time (S4, S8). */
  public long trueUntilNanos() {
    return sentNanos;
  }
}
