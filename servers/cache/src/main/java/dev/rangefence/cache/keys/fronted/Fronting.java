package dev.rangefence.cache.keys.fronted;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.owner.Lease;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.store.FrontedStore;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says which entries of fronted keys are hits (F7). Any thread may ask, and one loop changes it.
 *
 * <p>In place of its tenure's id, such an entry has that id XOR its generation. So the usual
 * comparison of C1 fails once either has ended, and so does that of a hand-over (M1).
 */
public final class Fronting {
  public static final Decline READ_ONLY =
      new Decline(
          Refusal.STORAGE_ERROR,
          "keys under sql/ are rows of fronted tables, which only SQL can write, check or list");

  public static final Decline NO_DATABASE =
      new Decline(
          Refusal.STORAGE_ERROR,
          "the cluster fronts tables under sql/, but this server lacks --front, or is a linked"
              + " one");

  private static final Decline RESERVATION_STAYS =
      new Decline(
          Refusal.STORAGE_ERROR,
          "this key records that the cluster fronts tables, and cannot be deleted");
  private static final Decline UNRESERVED =
      new Decline(
          Refusal.STORAGE_ERROR,
          "this server has --front, but the cluster fronts nothing under sql/: run 'rangefence"
              + " front add', or 'rangefence front resume' if the cluster is new");

  /** No entry has this label. */
  private static final long NO_LABEL = Long.MIN_VALUE;

  /** What holds for a while. Each is used once, so a reader can tell that it has not changed. */
  private static final class Term {
    final long generation;
    final Set<String> kept;
    final Lease cap;

    Term(long generation, Set<String> kept, Lease cap) {
      this.generation = generation;
      this.kept = kept;
      this.cap = cap;
    }
  }

  private static final Lease NO_CAP = () -> Long.MAX_VALUE;

  private final @Nullable FrontedStore store;
  private final ReadsByName reads = new ReadsByName();
  private volatile boolean reserved;

  /** Whether storage is kept out of the keys under the prefix (F10). */
  private volatile boolean on;

  private volatile Term term = new Term(FrontedStore.NO_GENERATION, Set.of(), NO_CAP);

  /**
   * @param store null if this server was given no database to front
   */
  public Fronting(@Nullable FrontedStore store) {
    this.store = store;
    this.on = store != null;
  }

  /** The cluster fronts tables, from now on. */
  public void reserve() {
    reserved = true;
    on = true;
  }

  /** Why this server refuses the keys that it {@link #covers}, or null. */
  public @Nullable Decline objection() {
    if (store == null) {
      return reserved ? NO_DATABASE : null;
    }
    return reserved ? null : UNRESERVED;
  }

  public ReadsByName reads() {
    return reads;
  }

  public boolean covers(Key key) {
    return on && Fronted.hasPrefix(key);
  }

  /** Whether only {@link Fronted#RESERVATION} can tell this server if the key is fronted (F11). */
  public boolean isInDoubt(Key key) {
    return Fronted.hasPrefix(key) && !on;
  }

  public boolean isInDoubt(Transaction transaction) {
    for (Key key : transaction.keysAndPrefixes()) {
      if (isInDoubt(key)) {
        return true;
      }
    }
    return false;
  }

  public boolean covers(Entry entry) {
    return on && Fronted.hasPrefix(entry.copyKey());
  }

  /** Null unless the request would write or check a fronted key, or delete the reservation. */
  public @Nullable Decline objectionTo(Request request) {
    if (!on || !(request instanceof Request.Write write)) {
      return null;
    } else if (write.transaction().keysAndPrefixes().stream().anyMatch(this::covers)) {
      return READ_ONLY;
    }
    boolean deletesReservation =
        write.transaction().changes().stream()
            .anyMatch(change -> change.value() == null && Fronted.isOwnKey(change.key()));
    return deletesReservation ? RESERVATION_STAYS : null;
  }

  /** Only for a server that was given one. */
  public FrontedStore store() {
    return requireNonNull(store);
  }

  /** What an entry under the prefix must have for its tenure's id, to be a hit now. */
  public long labelIn(long tenureId) {
    if (!on) {
      return tenureId;
    }
    long generation = term.generation;
    return generation == FrontedStore.NO_GENERATION ? NO_LABEL : label(tenureId, generation);
  }

  public static long label(long tenureId, long generation) {
    return tenureId ^ generation;
  }

  /** The generation in which the values of this key's table may be kept, if there is one. */
  long generationFor(Key key) {
    Term now = term;
    return now.kept.contains(Fronted.nameOf(key)) ? now.generation : FrontedStore.NO_GENERATION;
  }

  /**
   * Makes {@code lease} end with the database's. Call it before the lookups, and ask after them.
   */
  public Lease limit(Lease lease) {
    if (store == null) {
      return lease;
    }
    Term before = term;
    return () -> {
      long nanosLeft = Math.min(lease.nanosLeft(), before.cap.nanosLeft());
      return before.equals(term) ? nanosLeft : 0;
    };
  }

  /** From now on no fronted key is a hit, and no reply extends a read lease past {@code cap}. */
  public void cap(Lease cap) {
    term = new Term(FrontedStore.NO_GENERATION, Set.of(), cap);
  }

  /** Serves a generation for as long as the cap lasts. No read lease may outlast that. */
  public void serve(long generation, Set<String> kept) {
    term = new Term(generation, Set.copyOf(kept), term.cap);
  }

  /** Lets the read leases of other keys go on. Those of fronted keys must have been recalled. */
  public void liftCap() {
    cap(NO_CAP);
  }
}
