package dev.rangefence.cache.keys.writes;

import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.store.Store;
import dev.rangefence.store.Write;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes that can go to storage as one: one that has its claim, and the followers of which
 * storage's one answer will be just as true (C5).
 *
 * <p>Nobody ever reads any but the last. So only its client must have outlived the others, and a
 * distant or dead client holds up no follower (C14).
 */
final class Lineup {
  private final List<ClaimedWrite> writes = new ArrayList<>(1);

  /** The places of the writes with which a commit may end. */
  private final BitSet ends = new BitSet();

  Lineup(ClaimedWrite first, Store store) {
    int most = Integer.MAX_VALUE;
    long bytes = 0;
    boolean hasPut = false;
    boolean oneLink = true;
    long arrivedNanos = first.pending().receivedNanos();
    for (ClaimedWrite next = first; next != null; next = next.follower()) {
      PendingWrite write = next.pending();
      most = Math.min(most, write.largestCommit());
      boolean puts = false;
      for (Change change : write.transaction().changes()) {
        bytes += change.bytes();
        puts |= change.value() != null;
      }
      int place = writes.size();
      if (place > 0 && (place >= most || !store.takesInTurn(place + 1, bytes))) {
        break;
      }
      oneLink &= write.client().equals(first.pending().client());
      Attendance attendance = next.attendance();
      boolean proven =
          place == 0 ? attendance.isProven() : attendance.mayFollow(oneLink, arrivedNanos);
      ends.set(place, proven && !hidesAPut(hasPut, puts));
      hasPut |= puts;
      arrivedNanos = Rivals.later(arrivedNanos, write.receivedNanos());
      writes.add(next);
    }
  }

  /** A full disk takes a delete, though it would have refused a put before it. */
  private static boolean hidesAPut(boolean earlierOnesPut, boolean lastPuts) {
    return earlierOnesPut && !lastPuts;
  }

  /** All that were looked at. */
  List<ClaimedWrite> writes() {
    return writes;
  }

  boolean isEmpty() {
    return ends.isEmpty();
  }

  /** As many as get versions under one token, which may be none. */
  List<Commit.Member> members(Supplier<@Nullable Version> versions) {
    List<Commit.Member> members = new ArrayList<>(ends.length());
    for (ClaimedWrite next : writes.subList(0, ends.length())) {
      Version version = versions.get();
      if (version == null
          || (!members.isEmpty()
              && !version.token().equals(members.getFirst().sent().version().token()))) {
        return members.subList(0, ends.previousSetBit(members.size() - 1) + 1);
      }
      members.add(
          new Commit.Member(next, new Write(version, next.pending().transaction().changes())));
    }
    return members;
  }
}
