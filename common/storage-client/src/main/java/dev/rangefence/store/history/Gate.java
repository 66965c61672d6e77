package dev.rangefence.store.history;

import dev.rangefence.store.StoreUnavailable;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Stands between one process and the database, and keeps the level of all that the process has
 * acknowledged or shown. Nothing passes once it is closed, so the level that is read after closing
 * it is final (H2). Any thread.
 */
public final class Gate {
  /** Why a call fails, or a write is refused, for want of the controllers' record (H8). */
  public static final String UNRECORDED =
      "no controller answers, and on PostgreSQL nothing is served without them";

  /** One failed look may be a connection that is about to be replaced. */
  private static final int FAILED_LOOKS_IN_AN_OUTAGE = 3;

  /** Has levels kept where they outlive both this process and the database's disk (H8). */
  @FunctionalInterface
  public interface Recorder {
    /**
     * Yields true once {@code level}, which this gate has confirmed on {@code instance}, is kept.
     * Yields false if the controllers do not answer, or no longer admit that instance. Any thread.
     */
    CompletableFuture<Boolean> whenRecorded(long instance, CommitLevel level);

    /** Whether a level is likely to be kept soon. No answer's truth rests on it. Any thread. */
    default boolean isAnswering() {
      return true;
    }
  }

  private volatile Recorder recorder = (_, _) -> CompletableFuture.completedFuture(true);
  private volatile BooleanSupplier awaited = () -> true;
  private volatile Supplier<Optional<String>> stall = Optional::empty;
  private boolean onTrial;
  private int failedLooks;
  private String lastFailure = "";
  private Ruling ruling;
  private CommitLevel level = CommitLevel.NONE;

  public Gate(Ruling first) {
    ruling = first;
    follow(first);
  }

  /** The failure of a read that the database has answered, and that may not be shown. */
  public static StoreUnavailable unrecorded() {
    return StoreUnavailable.unreachable(UNRECORDED);
  }

  /**
   * Opens the gate to whichever instance a process has met at its start. The next ruling drops the
   * level, since that instance may be a copy which the cluster has never used.
   */
  public synchronized void openOnTrial(Ruling.Open met) {
    follow(met);
    onTrial = true;
  }

  public synchronized void follow(Ruling next) {
    if (onTrial) {
      onTrial = false;
      level = CommitLevel.NONE;
    }
    ruling = next;
    if (next instanceof Ruling.Open open) {
      level = level.max(open.level());
    }
  }

  /** The ruling for a call that starts now. An open one has this gate's level. */
  public synchronized Ruling ruling() {
    return ruling instanceof Ruling.Open open ? new Ruling.Open(open.instance(), level) : ruling;
  }

  public synchronized CommitLevel level() {
    return level;
  }

  /**
   * Notes commits that {@code instance} has made durable, on its standby too. They may be
   * acknowledged only if this returns true.
   */
  public synchronized boolean confirm(long instance, CommitLevel durable) {
    boolean open = isOpenTo(instance);
    if (open) {
      level = level.max(durable);
    }
    return open;
  }

  /** Whether the database is known to lack commits, or to be unfit. */
  public synchronized boolean isRefused() {
    return ruling instanceof Ruling.Closed shut && shut.refused();
  }

  /** Whether the controllers have admitted {@code instance}, as far as this process knows. */
  public synchronized boolean isAdmitted(long instance) {
    return !onTrial && isOpenTo(instance);
  }

  /** Whether an answer from {@code instance} that rests on these commits may be shown (H5). */
  public synchronized boolean mayShow(long instance, CommitLevel restsOn) {
    return isOpenTo(instance) && level.covers(restsOn);
  }

  /**
   * @param awaited whether the controllers would now admit no other instance without closing this
   *     gate first. It is called on any thread.
   */
  public void trustRulingWhile(BooleanSupplier awaited) {
    this.awaited = awaited;
  }

  /** Only cache servers call it, since no other process answers clients. */
  public void recordWith(Recorder next) {
    recorder = next;
  }

  /** Whether the gate is open, but a commit that was made now would wait in vain for its record. */
  public boolean lacksRecorder() {
    return !(recorder.isAnswering() && isRulingCurrent()) && ruling() instanceof Ruling.Open;
  }

  /**
   * An answer that rests on these commits leaves only if this yields true (H8). None does outside
   * the controllers' term, since the cluster may have gone on with another copy (H7).
   */
  public CompletableFuture<Boolean> whenRecorded(long instance, CommitLevel restsOn) {
    return isRulingCurrent()
        ? recorder.whenRecorded(instance, restsOn)
        : CompletableFuture.completedFuture(false);
  }

  /** If it is not, the instance may be a former primary, so its answers do not count (H7). */
  public boolean isRulingCurrent() {
    return awaited.getAsBoolean();
  }

  /** Keeps count of the looks that have failed, for {@link #problem}. */
  public synchronized void note(Sighting sighting) {
    if (sighting instanceof Sighting.Unreachable(String why, _)) {
      failedLooks = Math.min(failedLooks + 1, FAILED_LOOKS_IN_AN_OUTAGE);
      lastFailure = why;
    } else {
      failedLooks = 0;
    }
  }

  /** Has {@link #problem} also say why the database takes no commit. It must not block. */
  public void reportStallsBy(Supplier<Optional<String>> why) {
    stall = why;
  }

  /** Says so if the gate is closed, the latest looks have failed, or no commit gets through. */
  public synchronized Optional<String> problem() {
    if (failedLooks == FAILED_LOOKS_IN_AN_OUTAGE && !isRefused()) {
      return Optional.of("the database does not answer: " + lastFailure);
    }
    return ruling instanceof Ruling.Closed closed ? Optional.of(closed.reason()) : stall.get();
  }

  private boolean isOpenTo(long instance) {
    return ruling instanceof Ruling.Open open && open.instance() == instance;
  }
}
