package dev.rangefence.raft.jraft;

import dev.rangefence.core.time.Clock;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Outcome.Reason;
import dev.rangefence.raft.admission.Gossip;
import dev.rangefence.raft.admission.PeerRoom;
import dev.rangefence.raft.disk.DiskSpace;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * What a leader does about full disks in its group. While a majority has room, nothing is refused:
 * a leader whose own disk is full makes way, and sends its callers on. Once it knows otherwise, it
 * takes only the commands that need no room.
 */
final class FullDisks {
  private static final long NUDGE_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long ROOMY_NUDGE_PAUSE_NANOS = Duration.ofSeconds(20).toNanos();

  private final String self;
  private final DiskSpace disk;
  private final Gossip gossip;
  private final Changes changes;
  private final Clock clock;
  private final Runnable nudge;
  private long nudgedNanos;
  private volatile PeerRoom peers = PeerRoom.UNKNOWN;

  /** {@code nudge} puts an empty entry through the log. */
  FullDisks(NodeContext context, Gossip gossip, Changes changes, Runnable nudge) {
    this.self = context.self().name();
    this.disk = context.disk();
    this.gossip = gossip;
    this.changes = changes;
    this.clock = context.loop().clock();
    this.nudge = nudge;
    this.nudgedNanos = clock.nanos();
  }

  /** Any thread may ask. */
  Optional<Reason> refusal(boolean needsRoom) {
    if (needsRoom ? disk.low() : disk.brimful()) {
      return Optional.of(peers.maySuffice() ? Reason.NOT_LEADER : Reason.DISK_FULL);
    }
    return needsRoom && !peers.maySufficeWithSelf()
        ? Optional.of(Reason.DISK_FULL)
        : Optional.empty();
  }

  /**
   * Whether a follower with no room must take the entries from {@code first} on all the same. The
   * leader logged them before it heard that a majority was full, so they are few, and every delete
   * waits behind them.
   */
  boolean isNeededFor(long first, long committed) {
    return !peers.suffices() && first > committed;
  }

  /** Call it on the peer loop, on followers too, so that a new leader knows at once. */
  void tick(boolean leading) {
    List<String> voters = changes.membership().voters().stream().map(Member::name).toList();
    List<String> successors = voters.stream().filter(changes::canLead).toList();
    peers = PeerRoom.of(self, voters, gossip);
    if (leading && disk.low() && peers.suffices() && !successors.isEmpty()) {
      changes.makeWayFor(successors.getFirst());
    } else if (leading) {
      allowSnapshots(
          disk.tight() || peers.full() > 0 ? NUDGE_PAUSE_NANOS : ROOMY_NUDGE_PAUSE_NANOS);
    }
  }

  /** A snapshot keeps dead files on the disk, and only a new entry allows the next snapshot. */
  private void allowSnapshots(long pauseNanos) {
    if (clock.nanos() - nudgedNanos >= pauseNanos && !disk.brimful()) {
      nudgedNanos = clock.nanos();
      nudge.run();
    }
  }
}
