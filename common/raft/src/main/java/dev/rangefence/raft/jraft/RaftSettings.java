package dev.rangefence.raft.jraft;

import java.time.Duration;

/**
 * The tuning of one node's replicas. None of it bears on safety.
 *
 * @param electionTimeout how long a leader may be silent before it is replaced
 * @param stallLimit how long one write to the log, or one apply, may take before a leader gives up
 * @param snapshotLogBytes the log is cut back to the snapshot of the cut before, after about this
 *     much; sooner if the state is small, and later if it is large
 * @param replayBytes a snapshot is taken after about this much log, even if that is not cut
 * @param scrubPause the rest between two checks of all of a snapshot's files
 * @param reserveBytes writes are refused when the disk has less than this free
 */
public record RaftSettings(
    Duration electionTimeout,
    Duration stallLimit,
    long snapshotLogBytes,
    long replayBytes,
    Duration scrubPause,
    long reserveBytes) {

  public static RaftSettings defaults() {
    return new RaftSettings(
        Duration.ofSeconds(1),
        Duration.ofSeconds(3),
        128L << 20,
        256L << 20,
        Duration.ofMinutes(10),
        512L << 20);
  }

  /** The size of one file of the log, which is trimmed a file at a time. */
  int segmentBytes() {
    return Math.clamp(snapshotLogBytes / 8, 64 << 10, 16 << 20);
  }

  public RaftSettings withReserveBytes(long bytes) {
    return new RaftSettings(
        electionTimeout, stallLimit, snapshotLogBytes, replayBytes, scrubPause, bytes);
  }

  public RaftSettings withStallLimit(Duration limit) {
    return new RaftSettings(
        electionTimeout, limit, snapshotLogBytes, replayBytes, scrubPause, reserveBytes);
  }

  public RaftSettings withSnapshotLogBytes(long bytes) {
    return new RaftSettings(
        electionTimeout, stallLimit, bytes, replayBytes, scrubPause, reserveBytes);
  }

  public RaftSettings withReplayBytes(long bytes) {
    return new RaftSettings(
        electionTimeout, stallLimit, snapshotLogBytes, bytes, scrubPause, reserveBytes);
  }

  public RaftSettings withScrubPause(Duration pause) {
    return new RaftSettings(
        electionTimeout, stallLimit, snapshotLogBytes, replayBytes, pause, reserveBytes);
  }
}
