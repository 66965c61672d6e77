package dev.rangefence.storage.tablet;

import dev.rangefence.core.Interval;
import dev.rangefence.store.directory.GroupPoint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Where a replica has applied writes that it does not know to be <i>on record</i>: on every voter,
 * or covered by a point that the controllers keep (G11). One rolled-back disk could still hide
 * them, so no read may show them. Followers keep it too, since they may have to lead.
 */
public final class Unrecorded {
  private static final int MAX_POSITIONS = 65_536;

  /** The last entry that wrote at each position, in the log's order. */
  private final SequencedMap<Long, Long> written = new LinkedHashMap<>();

  /** Entries up to this one may have written anywhere. */
  private long unknownThrough;

  private long recordedThrough;

  Unrecorded(long appliedIndex) {
    unknownThrough = appliedIndex;
  }

  void noteWrite(long position, long index) {
    if (!isOnRecord(index)) {
      written.putLast(position, index);
    }
    if (written.size() > MAX_POSITIONS) {
      unknownThrough = written.pollFirstEntry().getValue();
    }
  }

  /** The entry at {@code index} need not have been applied yet. */
  public void noteOnRecord(long index) {
    recordedThrough = Math.max(recordedThrough, index);
    while (!written.isEmpty() && isOnRecord(written.firstEntry().getValue())) {
      written.pollFirstEntry();
    }
  }

  /** Another replica's index names the same entry only if both logs have entries of its term. */
  public void hear(GroupPoint onRecord, GroupPoint ownPoint) {
    if (onRecord.term() == ownPoint.term()) {
      noteOnRecord(onRecord.index());
    }
  }

  public long recordedThrough() {
    return recordedThrough;
  }

  public boolean isOnRecord(long index) {
    return index <= recordedThrough;
  }

  /** The entry that must be on record before the records at {@code positions} may be shown. */
  public long behind(List<Long> positions) {
    long index = unknownThrough;
    for (long position : positions) {
      index = Math.max(index, written.getOrDefault(position, 0L));
    }
    return index;
  }

  public long behind(Interval interval) {
    return written.reversed().entrySet().stream()
        .filter(write -> interval.contains(write.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(unknownThrough);
  }
}
