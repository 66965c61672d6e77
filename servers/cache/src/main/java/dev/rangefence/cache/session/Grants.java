package dev.rangefence.cache.session;

import dev.rangefence.cache.keys.Ages;
import dev.rangefence.cache.keys.Hits;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.AskTable;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Request;
import java.util.function.BooleanSupplier;

/** The read leases and warranties that come with one frame of a read. On its link's loop. */
final class Grants {
  /** For the trial in journal/a-stall-that-lasts.md. When false, this server gives no warranty. */
  private static final boolean WARRANTIES =
      Boolean.parseBoolean(System.getProperty("rangefence.warranties", "true"));

  private static final int FEW_KEYS = 4;
  private static final long[] NO_WARRANTIES = {};

  private final ClientSession session;
  private final Shared shared;
  private final Request.Read request;
  private final long startNanos;
  private long[] askedEndsNanos = NO_WARRANTIES;

  /** The warranty that stands in for a lease (R9). */
  private long fixedTermNanos;

  /** Takes the time at which the request was taken up, from which warranties count. */
  Grants(ClientSession session, Request.Read request, long startNanos) {
    this.session = session;
    this.shared = session.shared();
    this.request = request;
    this.startNanos = startNanos;
  }

  /** Notes the warranties that the request asks for. Call it before the lookups (S8). */
  void warrant(AskTable keys, long nowNanos) {
    if (WARRANTIES
        && request.warrantyNanos() > 0
        && shared.leases().warranties().countDemand(nowNanos)) {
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
    return (int) Ages.lessDrift(Math.min(Math.max(nanos, fixedTermNanos), leaseNanosLeft));
  }

  /** R5. A key in a larger request costs this server too little to be worth counting. */
  boolean isToLease(AskTable keys, int row, long ageNanos) {
    return keys.wantsLease(row)
        || (keys.size() <= FEW_KEYS
            && request.takesLeases()
            && session.holder().isOffered(keys.hash(row), ageNanos, startNanos));
  }

  /** Says whether it has granted a lease. A lone value may get a warranty instead (R9). */
  boolean lease(AskTable keys, int row, long version, long ageNanos, Hits hits) {
    if (!WARRANTIES
        || request.asks().size() > 1
        || version == Version.ABSENT.value()
        || session.link().peerVersion() == ClusterVersion.V0_3) {
      return register(keys, row, version, hits);
    }
    long nowNanos = shared.clock().nanos();
    long lastedNanos = ageNanos + nowNanos - startNanos;
    long termNanos =
        shared.leases().fixedTermNanos(keys.position(row), keys.hash(row), lastedNanos);
    if (termNanos == 0 && register(keys, row, version, hits)) {
      return true;
    }
    long endNanos = shared.leases().warranties().grant(keys, nowNanos, termNanos)[row];
    fixedTermNanos = hits.mayLease(keys, row, version) ? endNanos - startNanos : 0;
    return false;
  }

  /** The second look is the one that counts: a write may have come and gone before registering. */
  private boolean register(AskTable keys, int row, long version, Hits hits) {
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
