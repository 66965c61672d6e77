package dev.rangefence.store.history;

import java.util.Optional;

/**
 * Stands between one process and the database, and keeps the mark of all that the process has
 * acknowledged or shown. Nothing passes once it is closed, so the mark that is read after closing
 * it is final (H2). Any thread.
 */
public final class Gate {
  private Ruling ruling;
  private CommitMark mark = CommitMark.NONE;

  public Gate(Ruling first) {
    ruling = first;
    follow(first);
  }

  public synchronized void follow(Ruling next) {
    ruling = next;
    if (next instanceof Ruling.Open open) {
      mark = mark.max(open.mark());
    }
  }

  /** The ruling for a call that starts now. An open one has this gate's mark. */
  public synchronized Ruling ruling() {
    return ruling instanceof Ruling.Open open ? new Ruling.Open(open.instance(), mark) : ruling;
  }

  public synchronized CommitMark mark() {
    return mark;
  }

  /**
   * Notes commits that {@code instance} has made durable, on its standby too. They may be
   * acknowledged only if this returns true.
   */
  public synchronized boolean confirm(long instance, CommitMark durable) {
    boolean open = isOpenTo(instance);
    if (open) {
      mark = mark.max(durable);
    }
    return open;
  }

  /** Whether an answer from {@code instance} that rests on these commits may be shown (H5). */
  public synchronized boolean mayShow(long instance, CommitMark restsOn) {
    return isOpenTo(instance) && mark.covers(restsOn);
  }

  /** Why the gate is closed, if it is. */
  public synchronized Optional<String> problem() {
    return ruling instanceof Ruling.Closed closed ? Optional.of(closed.reason()) : Optional.empty();
  }

  private boolean isOpenTo(long instance) {
    return ruling instanceof Ruling.Open open && open.instance() == instance;
  }
}
