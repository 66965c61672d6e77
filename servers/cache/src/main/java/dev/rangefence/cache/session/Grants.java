package dev.rangefence.cache.session;

import dev.rangefence.cache.keys.Hits;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.AskTable;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Request;
import java.util.function.BooleanSupplier;

/** The read leases that come with one frame of a read. On its link's loop. */
final class Grants {
  private static final int FEW_KEYS = 4;

  private final ClientSession session;
  private final Shared shared;
  private final Request.Read request;
  private final long startNanos;

  /** Takes the time at which the request was taken up. */
  Grants(ClientSession session, Request.Read request, long startNanos) {
    this.session = session;
    this.shared = session.shared();
    this.request = request;
    this.startNanos = startNanos;
  }

  /** R5. A key in a larger request costs this server too little to be worth counting. */
  boolean isToLease(AskTable keys, int row, long ageNanos) {
    return keys.wantsLease(row)
        || (keys.size() <= FEW_KEYS
            && request.takesLeases()
            && session.holder().isOffered(keys.hash(row), ageNanos, startNanos));
  }

  /** The second look is the one that counts: a write may have come and gone before registering. */
  boolean lease(AskTable keys, int row, long version, Hits hits) {
    return counted(
        hits.mayLease(keys, row, version)
            && session.holder().register(keys.position(row), keys.hash(row), startNanos)
            && hits.mayLease(keys, row, version));
  }

  /** R7: as for a key, the look that counts comes after the registration. */
  boolean leasePage(Key prefix, BooleanSupplier offerStands) {
    return counted(
        session.holder().register(prefix.position(), prefix.hashCode(), startNanos)
            && offerStands.getAsBoolean());
  }

  private boolean counted(boolean granted) {
    if (granted) {
      shared.counters().add(Count.LEASES_GRANTED);
    }
    return granted;
  }
}
