package dev.rangefence.client.reads;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Judges, by what becomes of a client's reads, whether an overload is a lasting one, and whether
 * any of those reads are hits. {@link RetryWindow} acts on both.
 */
final class OverloadGauge {
  /** Reads count as all misses while under one in so many is all hits. */
  static final int FEW = 16;

  private static final long PERIOD_NANOS = Duration.ofMillis(500).toNanos();

  /** With fewer refusals than one for so many places, a line can absorb the surplus again. */
  private static final int PLACES_PER_REFUSAL = 4;

  private static final int MIN_SAMPLE = 64;

  /** One read that may wait for ever must not outweigh all the others. */
  private static final long MAX_PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  private final BooleanSupplier idle;

  /** A moving mean of the time that reads have left when they join the line. */
  private long patienceNanos;

  private boolean lasting;
  private long periodSinceNanos;
  private int placed;
  private int refused;

  private boolean allMiss;
  private int sent;
  private int missed;

  /** Takes whether no read has a place or waits for one. */
  OverloadGauge(BooleanSupplier idle) {
    this.idle = idle;
  }

  /** Without a look at the clock, and so perhaps no longer true. */
  boolean mayBeLasting() {
    return lasting;
  }

  boolean isLasting(long nowNanos) {
    if (lasting && nowNanos - periodSinceNanos >= PERIOD_NANOS) {
      lasting = !idle.getAsBoolean() && refused * PLACES_PER_REFUSAL > placed;
      beginPeriod(nowNanos);
      if (sent >= MIN_SAMPLE) {
        allMiss = sent - missed < sent / FEW;
        beginSample();
      }
    }
    return lasting;
  }

  /** Only while it is lasting. */
  boolean doAllMiss() {
    return allMiss;
  }

  /** A read was sent without a place. */
  void sent() {
    sent++;
  }

  /** Such a read has turned out not to be all hits. */
  void missed() {
    missed++;
  }

  void placed() {
    placed++;
  }

  /** A read has found no place, with {@code leftNanos} until its deadline. */
  void waits(long leftNanos) {
    long capped = Math.min(MAX_PATIENCE_NANOS, leftNanos);
    patienceNanos = patienceNanos == 0 ? capped : patienceNanos + (capped - patienceNanos) / 16;
  }

  /** A read with a shorter timeout than most says nothing of what the others can wait out. */
  void refused(long waitedNanos, long nowNanos) {
    if (!lasting && waitedNanos >= patienceNanos / 3) {
      lasting = true;
      allMiss = false;
      beginPeriod(nowNanos);
      beginSample();
    }
    refused++;
  }

  private void beginPeriod(long nowNanos) {
    periodSinceNanos = nowNanos;
    placed = 0;
    refused = 0;
  }

  private void beginSample() {
    sent = 0;
    missed = 0;
  }
}
