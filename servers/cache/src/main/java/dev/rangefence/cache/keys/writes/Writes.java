package dev.rangefence.cache.keys.writes;

import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.owner.Tenancy;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.internal.Log;
import dev.rangefence.core.internal.Timeouts;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.store.Store;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The writes of one shard. A write to keys that the server is serving becomes a {@link
 * ClaimedWrite}. Any other is refused, or is held until ownership next changes. On the shard's
 * loop.
 */
public final class Writes {
  private static final Logger REFUSALS = Log.named("dev.rangefence.refusals");

  private final Loop loop;
  private final Tenancy tenancy;
  private final Ownership ownership;
  private final Store store;
  private final Counters counters;
  private final ClaimedWrite.Parts parts;
  private final Timeouts timeouts;
  private final Set<PendingWrite> held = new LinkedHashSet<>();
  private final Set<ClaimedWrite> unsent = new LinkedHashSet<>();
  private final AtomicBoolean retryDue = new AtomicBoolean();

  public Writes(
      Loop loop,
      Tenancy tenancy,
      Ownership ownership,
      Store store,
      Counters counters,
      ClaimedWrite.Parts parts) {
    this.loop = loop;
    this.tenancy = tenancy;
    this.ownership = ownership;
    this.store = store;
    this.counters = counters;
    this.parts = parts;
    this.timeouts = new Timeouts(loop);
  }

  public void accept(
      Request.Write request,
      boolean byLoader,
      Presence client,
      long receivedNanos,
      Consumer<Reply> onReply) {
    route(
        new PendingWrite(
            request,
            byLoader,
            client,
            receivedNanos,
            onReply,
            loop.clock(),
            timeouts,
            write -> refuse(write, Refusal.UNAVAILABLE),
            () -> counters.add(Count.STALLED_WRITES)));
  }

  /** Starts a write that is not at storage, or starts it again. */
  void route(PendingWrite write) {
    Tenure tenure = tenancy.unbrokenTenureAt(write.position());
    if (tenure == null
        ? ownership.isElsewhere(write.anyKey(), write.routedEpoch())
        : isRoutedBefore(tenure, write.routedEpoch())) {
      refuse(write, Refusal.WRONG_OWNER);
    } else if (tenancy.isClosed() || write.isOverdue()) {
      refuse(write, Refusal.UNAVAILABLE);
    } else if (tenure == null
        && store instanceof RestorableStore database
        && database.gate().ruling() instanceof Ruling.Closed(boolean refused, String reason)
        && refused) {
      refuse(write, Refusal.STORAGE_ERROR, reason); // No tenure begins until an operator acts (H3).
    } else if (RestorableStore.awaitsControllers(store)
        && !write.transaction().changes().isEmpty()) {
      refuse(write, Refusal.UNAVAILABLE, Gate.UNRECORDED); // Before it drops entries and leases.
    } else if (tenure == null) {
      hold(write);
    } else {
      ClaimedWrite claimed = new ClaimedWrite(parts, this, write, tenure);
      claimed.start();
      if (claimed.isUnsent()) {
        unsent.add(claimed);
      }
    }
  }

  /** C8: such a write may have been on its way while the range went to others and came back. */
  private static boolean isRoutedBefore(Tenure tenure, long routedEpoch) {
    return routedEpoch < tenure.firstEpoch();
  }

  /** The write has gone to storage, or has given up its claim. */
  void left(ClaimedWrite write) {
    if (!unsent.isEmpty()) {
      unsent.remove(write);
    }
  }

  void hold(PendingWrite write) {
    if (write.isOverdue()) {
      refuse(write, Refusal.UNAVAILABLE);
    } else {
      held.add(write);
      write.waitAt(() -> held.remove(write));
    }
  }

  /** From any thread. Many ranges change at once, and one look at the held writes serves all. */
  public void retryHeldSoon() {
    if (retryDue.compareAndSet(false, true)) {
      loop.execute(this::retryHeld);
    }
  }

  private void retryHeld() {
    retryDue.set(false);
    List<PendingWrite> writes = List.copyOf(held);
    held.clear();
    writes.forEach(this::route);
  }

  void refuse(PendingWrite write, Refusal why) {
    refuse(write, why, "");
  }

  void refuse(PendingWrite write, Refusal why, String cause) {
    if (why == Refusal.OVERLOADED) {
      counters.add(Count.SHED);
    }
    if (why != Refusal.WRONG_OWNER) {
      counters.add(Count.REFUSED_WRITES);
    }
    REFUSALS.log(Level.DEBUG, () -> "refused write key=" + write.anyKey() + " reason=" + why);
    write.reply(new Reply.Refused(why, ownership.map().epoch(), cause));
  }

  /**
   * Takes the unsent writes out of the tenures that have ended, so that they find the new owner.
   */
  public void tenureEnded() {
    List.copyOf(unsent).forEach(ClaimedWrite::holdIfTenureEnded);
    retryHeldSoon();
  }
}
