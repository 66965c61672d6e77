package dev.rangefence.store.directory;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.codec.Tag;
import java.util.List;

/**
 * What placement tells a group. An order may arrive late, twice, or from a deposed leader: that may
 * waste work, but the group itself refuses any that would lose a record or a guard.
 */
public sealed interface Order {
  /** Gives a new group its first tablets, which may be none. */
  @Tag(0)
  record Seed(List<Interval> tablets) implements Order {}

  /** Cuts the tablet at {@code position} into two of about the same size. */
  @Tag(1)
  record Split(long position) implements Order {}

  /** Moves a tablet, and is answered when the move has ended. */
  @Tag(2)
  record Move(TabletRoute tablet, GroupRoute to) implements Order {}

  /** Deletes what a move left behind, now that the tablet is known at a later generation. */
  @Tag(3)
  record Discard(TabletRoute tablet) implements Order {}

  /** Ends the life of a group that has no tablets. */
  @Tag(4)
  record Retire() implements Order {}

  @Tag(5)
  record DropGuards(boolean floorToo) implements Order {}

  @Tag(6)
  record AddReplica(String node, Address address) implements Order {}

  @Tag(7)
  record RemoveReplica(String node) implements Order {}

  @Tag(8)
  record TransferLead(String node) implements Order {}

  // Earlier releases used tags 9 and 10.

  /** Takes positions that nobody has, on an operator's word (G15). */
  @Tag(11)
  record Adopt(TabletRoute tablet) implements Order {}

  /**
   * Undoes an {@link Adopt} whose word has lapsed, unless the tablet has ever had a guard and so
   * may have been written to (G15).
   */
  @Tag(13)
  record GiveBack(TabletRoute tablet) implements Order {}

  /** Gives the vote of {@code leaving} to {@code node}. */
  @Tag(12)
  record SwapReplica(String leaving, String node, Address address) implements Order {}
}
