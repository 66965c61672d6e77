package dev.rangefence.cache.keys.fronted;

import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.keys.flow.Reader;
import dev.rangefence.cache.leases.ReadLeases;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.memory.Partition;
import dev.rangefence.cache.owner.Lease;
import dev.rangefence.cache.owner.Tenancy;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Trace;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.FrontedStore.Filled;
import dev.rangefence.store.Stored;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One shard's misses and drops of fronted keys (F3, F5). On the shard's loop.
 *
 * <p>A writer holds its intent from before its drop until its commit can be seen. A fill that
 * probed before the intent is voided by the drop, one that probed during it is not kept, and one
 * that probed after it has read the commit. So an entry equals what SQL shows.
 *
 * <p>An answer that is not kept was true at one instant after its fill was sent. It serves the
 * readers who came before that. Later ones wait for the next fill.
 */
public final class FrontedKeys {
  /** What fronted keys have in common with stored ones: lookups and hand-overs. */
  public interface Memory {
    /** Makes an entry of the key's hint, if its last owner vouches for it (M1). */
    void adopt(Key key);

    /** What a hit rests on (C1, F7). */
    Lease lease();

    @Nullable Entry find(Key key);

    /** Tells the hand-overs under way that their copy of the key is void (M1). */
    void willChange(Key key);
  }

  /** One question to the database. A key has one out at most. */
  private static final class Flight {
    final List<Reader> readers;
    final List<Reader> latecomers = new ArrayList<>(0);
    final long generation;

    /** Null if the answer may not be kept. */
    @Nullable Tenure tenure;

    Flight(List<Reader> readers, long generation, @Nullable Tenure tenure) {
      this.readers = readers;
      this.generation = generation;
      this.tenure = generation == FrontedStore.NO_GENERATION ? null : tenure;
    }

    boolean wasProbedFree(Filled filled) {
      return filled.generation() == generation;
    }
  }

  private final Loop loop;
  private final Tenancy tenancy;
  private final Fronting fronting;
  private final Partition partition;
  private final Memory memory;
  private final ReadLeases leases;
  private final Counters counters;
  private final Map<Key, Flight> flights = new HashMap<>();
  private final Unreplicated unreplicated = new Unreplicated();

  public FrontedKeys(
      Loop loop,
      Tenancy tenancy,
      Fronting fronting,
      Partition partition,
      Memory memory,
      ReadLeases leases,
      Counters counters) {
    this.loop = loop;
    this.tenancy = tenancy;
    this.fronting = fronting;
    this.partition = partition;
    this.memory = memory;
    this.leases = leases;
    this.counters = counters;
  }

  public void read(Key key, List<Reader> readers) {
    Decline objection = tenancy.isClosed() ? Decline.UNAVAILABLE : fronting.objection();
    if (objection != null) {
      readers.forEach(reader -> reader.declined(objection));
    } else if (!readers.isEmpty() && !answerFromMemory(key, readers)) {
      readers.forEach(reader -> reader.waitsFor(Trace.Wait.MISS));
      Flight out = flights.get(key);
      if (out == null) {
        send(key, readers);
      } else {
        out.latecomers.addAll(readers);
      }
    }
  }

  private boolean answerFromMemory(Key key, List<Reader> readers) {
    memory.adopt(key);
    Lease lease = memory.lease();
    Entry entry = memory.find(key);
    if (entry == null || !lease.isValid()) {
      return false;
    }
    entry.countUse();
    Stored stored = new Stored(entry.version(), entry.copyValue());
    long sinceNanos = entry.sinceNanos();
    readers.forEach(reader -> reader.found(stored, sinceNanos));
    return true;
  }

  private void send(Key key, List<Reader> readers) {
    Flight flight =
        new Flight(readers, fronting.generationFor(key), tenancy.unbrokenTenureAt(key.position()));
    flights.put(key, flight);
    counters.add(Count.STORAGE_READS);
    fronting.reads().countMiss(key);
    Futures.whenDone(
        flight.tenure == null ? fronting.store().peek(key) : fronting.store().fill(key),
        loop,
        (filled, failure) -> {
          flights.remove(key);
          if (filled == null) {
            Decline why = Decline.after(failure);
            flight.readers.forEach(reader -> reader.declined(why));
            flight.latecomers.forEach(reader -> reader.declined(why));
          } else {
            land(key, flight, filled);
            read(key, flight.latecomers);
          }
        });
  }

  private void land(Key key, Flight flight, Filled filled) {
    Tenure tenure = flight.tenure;
    long label = tenure == null ? 0 : Fronting.label(tenure.id(), flight.generation);
    boolean kept =
        tenure != null
            && flight.wasProbedFree(filled)
            && tenancy.isUnbroken(tenure, key.position())
            && unreplicated.admit(key, label, filled);
    Stored stored = new Stored(Fronted.freshVersion(kept, loop.random()), filled.value());
    // It has no age: a commit may have ended just before the probe.
    long nowNanos = loop.clock().nanos();
    if (kept) {
      partition.put(key, stored.version(), stored.value(), nowNanos, label, 0);
    }
    flight.readers.forEach(reader -> reader.found(stored, nowNanos));
  }

  /**
   * Forgets the key, and completes once no client has a leased copy from here. The result is true
   * if this server was the owner (C1), so that no other can have the key.
   */
  public CompletableFuture<Boolean> drop(Key key) {
    Tenure tenure = tenancy.unbrokenTenureAt(key.position());
    if (tenure == null) {
      return CompletableFuture.completedFuture(false);
    }
    tellHandOvers(key);
    partition.remove(key);
    voidFill(key);
    unreplicated.forget(key);
    boolean owned = tenancy.mayAnswer(tenure, key.position());
    return recall(key).thenApply(_ -> owned);
  }

  /** M1 counts a drop as a write. */
  private void tellHandOvers(Key key) {
    memory.willChange(key);
  }

  private void voidFill(Key key) {
    Flight out = flights.get(key);
    if (out != null) {
      out.tenure = null;
    }
  }

  /**
   * With the entry gone, no lease is granted until a later fill, so the key need not stay blocked.
   */
  private CompletableFuture<Void> recall(Key key) {
    CompletableFuture<Void> recalled = leases.block(key);
    leases.unblock(key);
    return recalled;
  }
}
