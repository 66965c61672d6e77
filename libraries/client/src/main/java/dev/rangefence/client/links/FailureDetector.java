package dev.rangefence.client.links;

import dev.rangefence.client.operations.Ticker;
import dev.rangefence.core.internal.Limits;
import java.util.Collection;
import java.util.OptionalLong;

/**
 * Judges whether the server of one {@link Connection} answers.
 *
 * <p>A connection is <em>silent</em> from when its server has let a probe go unanswered until the
 * next reply. It is only <em>mute</em> while a large value may explain that. It is <em>slow</em>
 * from a tick at which a read has had no reply for a whole tick, until none has waited so long.
 * These verdicts only steer requests, so a wrong one costs storage some reads but never a right
 * answer.
 */
final class FailureDetector {
  private static final int PROBE_TICKS = 2;

  /**
   * Behind a read with no reply, the probe leaves only this long before silence. It cannot pass
   * that read, and hundreds of clients may wait in the same queue.
   */
  private static final int TICKS_FOR_PROBE = 3;

  private static final int SILENT_TICKS = 7;
  private static final long MAX_SLOWNESS_NANOS = 1_000_000_000;

  /** Two seconds, after which a silent server's lease has run out too. */
  private static final int PATIENT_TICKS = 100;

  /** A link that has been silent for five seconds may be half dead, and is replaced. */
  private static final int GIVE_UP_TICKS = 250;

  /** Two seconds, in which the largest value crosses a link of 70 Mbit/s. Others need less. */
  private static final int TRANSFER_TICKS = 100;

  private final ReadWindow window;
  private final Collection<Call> sent;
  private int quietTicks;
  private long slowNanos;
  private boolean mute;

  /** Takes a live view of the connection's calls in flight. */
  FailureDetector(ReadWindow window, Collection<Call> sent) {
    this.window = window;
    this.sent = sent;
  }

  void restart() {
    quietTicks = 0;
  }

  void onReply() {
    quietTicks = 0;
    mute = false;
  }

  void tick(boolean expecting) {
    quietTicks = expecting ? quietTicks + 1 : 0;
  }

  boolean wantsProbe() {
    return quietTicks >= (window.isAnswered() ? PROBE_TICKS : silentTicks() - TICKS_FOR_PROBE);
  }

  boolean isSuspect() {
    return 2L * quietTicks > silentTicks() && !mayBeTransferring();
  }

  /** Whether it has been quiet for at least one whole tick. */
  boolean isLate() {
    return quietTicks > 1;
  }

  long quietNanos() {
    return quietTicks * Ticker.TICK_NANOS;
  }

  /**
   * While most servers are short of CPU, each is judged by the others. One that is quiet for twice
   * as long as they have been is not merely starved.
   */
  boolean isOverdue(ConnectionListener others) {
    if (quietTicks < SILENT_TICKS + 2 * window.fastestReplyNanos() / Ticker.TICK_NANOS) {
      return false;
    }
    OptionalLong commonNanos = others.commonQuietNanos();
    return commonNanos.isPresent()
        ? quietTicks >= PATIENT_TICKS || quietNanos() >= 2 * commonNanos.getAsLong()
        : quietTicks >= silentTicks();
  }

  boolean isDead() {
    return quietTicks >= GIVE_UP_TICKS && !mayBeSending();
  }

  /** A distant server gets two round trips more, and a slow one four times its usual wait. */
  private long silentTicks() {
    long slowness = Math.min(MAX_SLOWNESS_NANOS, 4 * window.usualWaitNanos());
    return SILENT_TICKS + Math.max(2 * window.fastestReplyNanos(), slowness) / Ticker.TICK_NANOS;
  }

  /** Taking this for silence would have the deputies fetch the large value from storage as well. */
  boolean mayBeTransferring() {
    long bytes = sent.stream().mapToLong(Call::largeBytes).sum();
    return quietTicks
        < TRANSFER_TICKS * Math.min(bytes, Limits.MAX_VALUE_BYTES) / Limits.MAX_VALUE_BYTES;
  }

  /** The server can answer nothing until a large write has arrived, as a ping stands behind it. */
  private boolean mayBeSending() {
    long quietNanos = quietTicks * Ticker.TICK_NANOS;
    return sent.stream().anyMatch(call -> call.sendingNanos() > quietNanos);
  }

  /** Says whether it was not mute before. */
  boolean fallMute() {
    boolean news = !mute;
    mute = true;
    return news;
  }

  boolean isMute() {
    return mute;
  }

  void measureSlowness(long nowNanos) {
    long waitNanos = window.longestWaitNanos(nowNanos);
    slowNanos = waitNanos >= Ticker.TICK_NANOS + 2 * window.fastestReplyNanos() ? waitNanos : 0;
  }

  /** How long the oldest read had waited when that was last measured, or 0 if it is not slow. */
  long slowNanos() {
    return slowNanos;
  }
}
