package dev.rangefence.cache.session;

import dev.rangefence.cache.crowds.RepeatedKey;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.cache.keys.reads.Ages;
import dev.rangefence.cache.keys.reads.Hits;
import dev.rangefence.cache.leases.SoughtKeys;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.AskTable;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Request;
import java.util.function.BooleanSupplier;

/** The read leases and warranties that come with one frame of a read. On its link's loop. */
final class Grants {
  private static final int FEW_KEYS = 4;
  private static final long[] NO_WARRANTIES = {};

  private final ClientSession session;
  private final Shared shared;
  private final Request.Read request;
  private final long startNanos;
  private long[] askedEndsNanos = NO_WARRANTIES;

  /** Takes the time at which the request was taken up, from which warranties count. */
  Grants(ClientSession session, Request.Read request, long startNanos) {
    this.session = session;
    this.shared = session.shared();
    this.request = request;
    this.startNanos = startNanos;
  }

  /** Notes the warranties that the request asks for. Call it before the lookups (S8). */
  void warrant(AskTable keys, long nowNanos) {
    if (request.warrantyNanos() > 0 && shared.leases().warranties().countDemand(nowNanos)) {
      askedEndsNanos = shared.leases().warranties().grant(keys, nowNanos, request.warrantyNanos());
    }
  }

  /** For how long, on the client's clock, all of {@code answers} stay true. */
  int warrantyNanos(AnswerBatch answers, AskTable keys, long leaseNanosLeft) {
    long nanos = askedEndsNanos.length == 0 ? 0 : request.warrantyNanos();
    for (int row = 0; row < answers.size() && nanos > 0; row++) {
      int index = answers.index(row);
      // A release outwaits only the warranties that were granted before it began (L6).
      boolean serving = shared.ownership().isServing(keys.position(index));
      nanos = serving ? Math.min(nanos, askedEndsNanos[index] - startNanos) : 0;
    }
    return (int) Ages.lessDrift(Math.min(nanos, leaseNanosLeft));
  }

  /** Takes a read of a key that its client does not take for crowded (R11). */
  void countPlainRead(AskTable keys, int row) {
    session.crowding().onPlainRead(keys, row, isWorthCounting(), startNanos);
  }

  /** A key in a larger request costs this server too little. */
  private boolean isWorthCounting() {
    return request.asks().size() <= FEW_KEYS;
  }

  /** R5 and R11, for the key at {@code index} of the request. */
  boolean isToLease(int index, int hash, boolean wanted, boolean isHit, long ageNanos) {
    SoughtKeys sought = shared.leases().sought();
    if (request.asks().isCrowded(index)) {
      return wanted || (request.takesLeases() && sought.hasSettled(hash, ageNanos));
    }
    return (wanted
            || (isHit
                && isWorthCounting()
                && request.takesLeases()
                && sought.count(hash, startNanos)
                && sought.hasSettled(hash, ageNanos)))
        && !session.crowding().sendsAway(hash, startNanos);
  }

  /** R10. The key's recalls come on this loop, so one look is enough. */
  boolean sublet(RepeatedKey repeated, long position, int hash, long version) {
    return counted(
        repeated.trySublet(version) && session.holder().register(position, hash, startNanos));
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
