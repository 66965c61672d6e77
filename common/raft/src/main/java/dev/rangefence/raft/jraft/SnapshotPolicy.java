package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import dev.rangefence.raft.log.SegmentLog;
import dev.rangefence.raft.snapshot.Manifest;
import dev.rangefence.raft.snapshot.Shelf;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to take a snapshot, and when to cut the log. It goes by bytes, where JRaft goes by
 * time. It lives on the peer loop.
 *
 * <p>A large state wants a long log, since copying all of it is a dear way back for a peer. It
 * wants a recent snapshot too, since a restart reads all the log after it, and since a snapshot
 * keeps the machine's dead files on the disk. So most of its snapshots leave the log alone.
 *
 * <p>A cut drops the log up to the cut before. It is put off while a peer that is catching up has
 * not passed that point, or the peer would need another copy, and be as far behind after it.
 */
final class SnapshotPolicy {
  /** Ends a snapshot that is stored. Told that it failed, JRaft does not cut the log. */
  static final RaftError STORED_WITHOUT_A_CUT = RaftError.EEXISTS;

  private static final Logger LOG = System.getLogger(SnapshotPolicy.class.getName());
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(2);
  private static final Duration WEIGHING_PAUSE = Duration.ofSeconds(5);
  private static final Duration HURRIED_WEIGHING_PAUSE = Duration.ofMillis(300);

  private static final int LASTING_FAILURES = 3;
  private static final long SHORTEST_LOG_BYTES = 2 << 20;
  private static final int LOG_BYTES_PER_SMALL_STATE_BYTE = 4;
  private static final int LARGE_STATE_BYTES_PER_LOG_BYTE = 16;

  /** A snapshot costs a link for each file, so those of a very large state come less often. */
  private static final int STATE_BYTES_PER_REPLAYED_BYTE = 256;

  /** How much longer the log may grow while a peer copies a snapshot, or the log after it. */
  private static final int PATIENCE_WHILE_NEEDED = 16;

  /** The log for a voter that is away may grow to half the state, in two cuts. */
  private static final int STATE_BYTES_PER_BYTE_KEPT_FOR_ABSENTEE = 4;

  /** A snapshot is replaced once a quarter of it is dead files, if that is this much or more. */
  private static final long LEAST_DEAD_BYTES = 64 << 20;

  private final String group;
  private final Node node;
  private final Shelf shelf;
  private final MachineDriver<?, ?> driver;
  private final NodeContext context;
  private final SegmentLog log;
  private final LogLimit limit;
  private final Stragglers stragglers;
  private final long slackBytes;
  private long indexAtCut;
  private long takenBytesAtCut;
  private long allowedBytes;
  private int failures;
  private volatile @Nullable String trouble;
  private long logBytesAtSnapshot;
  private long logBytesAtCut;
  private long keptBytesAtCut;
  private long weighedNanos;
  private long unsharedBytes;
  private double stretch = 1;
  private boolean busy;

  SnapshotPolicy(
      Group<?, ?> group,
      Node node,
      Shelf shelf,
      SegmentLog log,
      MachineDriver<?, ?> driver,
      LogLimit limit,
      Stragglers stragglers) {
    this.group = group.name();
    this.slackBytes = group.machine().logBytesPerSnapshot();
    this.log = log;
    this.limit = limit;
    this.stragglers = stragglers;
    this.indexAtCut = shelf.latest().map(Manifest::index).orElse(0L);
    this.node = node;
    this.shelf = shelf;
    this.driver = driver;
    this.context = group.context();
    this.weighedNanos = context.loop().clock().nanos();
  }

  /** Any thread may ask. */
  @Nullable String trouble() {
    return trouble;
  }

  void tick() {
    long total = driver.logBytes();
    long stateBytes = shelf.latest().map(Manifest::bytes).orElse(0L);
    boolean overdue = setLimit(stateBytes);
    if (busy || context.disk().brimful()) {
      return;
    }
    // A cut now would free nothing. It is made all the same if the machine has nothing to apply,
    // since the entries that wait may need others behind them before they can commit.
    if (total == logBytesAtSnapshot && (!overdue || driver.isApplying())) {
      return;
    }
    long replayBytes =
        Math.max(context.settings().replayBytes(), stateBytes / STATE_BYTES_PER_REPLAYED_BYTE);
    if (overdue || total - logBytesAtCut >= cutAfterBytes(stateBytes) || keepsTooMuch(stateBytes)) {
      take(true);
    } else if (total - logBytesAtSnapshot >= stretch * replayBytes) {
      take(false);
    } else if (context.disk().tight() && isWeighingDue(HURRIED_WEIGHING_PAUSE)) {
      takeIfItFrees(SHORTEST_LOG_BYTES);
    } else if (isWeighingDue(WEIGHING_PAUSE)) {
      takeIfItFrees(Math.min(replayBytes, Math.max(LEAST_DEAD_BYTES, stateBytes / 4)));
    }
  }

  /**
   * Says whether the log has outgrown its cut by all that it may. There is no limit while no cut is
   * to be had, since only more entries can make room on a full disk.
   */
  private boolean setLimit(long stateBytes) {
    long slack = slackBytes + LOG_BYTES_PER_SMALL_STATE_BYTE * stateBytes;
    // It falls only with a cut, or the end of a peer's copy would stop all writes.
    allowedBytes = Math.max(allowedBytes, (long) cutAfterBytes(stateBytes) + slack);
    if (failures > 0 || context.disk().brimful()) {
      limit.set(Long.MAX_VALUE);
    } else {
      limit.set(log.overflowBytes() > slackBytes ? 0 : takenBytesAtCut + allowedBytes);
    }
    return limit.isReached() && limit.takenBytes() - takenBytesAtCut >= allowedBytes;
  }

  /** Whether the last cut left a log that suits a far larger state, as after many deletes. */
  private boolean keepsTooMuch(long stateBytes) {
    return keptBytesAtCut > LEAST_DEAD_BYTES + 2 * cutAfterBytes(stateBytes);
  }

  private boolean isWeighingDue(Duration pause) {
    return context.loop().clock().nanos() - weighedNanos > pause.toNanos();
  }

  private double cutAfterBytes(long stateBytes) {
    long usual = context.settings().snapshotLogBytes();
    long forSmall = SHORTEST_LOG_BYTES + LOG_BYTES_PER_SMALL_STATE_BYTE * stateBytes;
    if (context.disk().low()) {
      return Math.min(usual / 8, forSmall);
    }
    long bytes = Math.max(Math.min(usual, forSmall), stateBytes / LARGE_STATE_BYTES_PER_LOG_BYTE);
    boolean roomy = !context.disk().tight();
    // A peer's last entry must stay too: an append names the term of the entry before it.
    boolean needed = stragglers.anyLacks(Math.max(indexAtCut + 1, log.firstIndex()));
    if (shelf.anyLent() || (roomy && needed)) {
      return stretch * PATIENCE_WHILE_NEEDED * bytes;
    } else if (roomy && stragglers.anyIsAway()) {
      return stretch * Math.max(bytes, stateBytes / STATE_BYTES_PER_BYTE_KEPT_FOR_ABSENTEE);
    }
    return stretch * bytes;
  }

  /**
   * One small entry, such as the end of a tablet's move, can kill gigabytes of files. No other may
   * follow, and each allows only one snapshot, so that waits until the machine has let go of them.
   */
  private void takeIfItFrees(long bytes) {
    busy = true;
    context
        .workers()
        .execute(() -> {
          long unshared = shelf.unsharedBytes();
          context
              .loop()
              .execute(() -> {
                weighedNanos = context.loop().clock().nanos();
                busy = false;
                if (unshared > bytes && unshared == unsharedBytes) {
                  take(false);
                }
                unsharedBytes = unshared;
              });
        });
  }

  private void take(boolean cut) {
    long total = driver.logBytes();
    long taken = limit.takenBytes();
    busy = true;
    driver.cutLogAtNextSnapshot(cut);
    node.snapshot(status -> context.loop().execute(() -> finished(status, total, taken)));
  }

  private void finished(Status status, long total, long taken) {
    if (status.isOk()) {
      indexAtCut = shelf.latest().map(Manifest::index).orElse(0L);
      keptBytesAtCut = total - logBytesAtCut;
      logBytesAtCut = total;
      takenBytesAtCut = taken;
      allowedBytes = 0;
    }
    failures = status.isOk() || status.getRaftError() == STORED_WITHOUT_A_CUT ? 0 : failures + 1;
    boolean lasting = failures >= LASTING_FAILURES && status.getRaftError() == RaftError.EAGAIN;
    trouble = lasting ? "its snapshots fail, so its log grows: " + status.getErrorMsg() : null;
    if (failures == 0) {
      logBytesAtSnapshot = total;
      // Replicas drift apart, so that a majority is seldom busy with one at the same time.
      stretch = context.loop().random().nextDouble(0.75, 1.25);
      busy = false;
      return;
    }
    if (status.getRaftError() == RaftError.EAGAIN) {
      LOG.log(Level.WARNING, "group {0}: a snapshot failed: {1}", group, status.getErrorMsg());
    }
    context.loop().schedule(PAUSE_AFTER_FAILURE, () -> busy = false);
  }
}
