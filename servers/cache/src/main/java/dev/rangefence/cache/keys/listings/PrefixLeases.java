package dev.rangefence.cache.keys.listings;

import dev.rangefence.cache.keys.claims.Claims;
import dev.rangefence.cache.leases.ReadLeases;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.KeyHashes;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.protocol.PageRequest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the first page of a listing be leased under its prefix, as if that were a key (R7). On the
 * shard's loop, but for the offers.
 *
 * <p>A page is read on this loop, and granted on its link's. In between is an <em>offer</em>, which
 * that loop tests after it has registered the holder. A write under the prefix that recalls
 *
 * <ul>
 *   <li>before the page is read is in it, or still has its claim, and then there is no offer;
 *   <li>between the reading and the test voids the offer;
 *   <li>after the test finds the holder.
 * </ul>
 */
public final class PrefixLeases {
  /** Bounds the work of a write, which looks for leases at each length that has had an offer. */
  private static final int MAX_PREFIX_BYTES = 512;

  private static final int BUCKETS = 4096;

  private final Ownership ownership;
  private final Claims claims;
  private final ReadLeases leases;

  /** By position, the lengths of the prefixes that have ever been offered. */
  private final @Nullable BitSet[] lengths = new BitSet[BUCKETS];

  /** By the hash of a prefix, how often it has been recalled. */
  private final AtomicLongArray recallCounts = new AtomicLongArray(BUCKETS);

  public PrefixLeases(Ownership ownership, Claims claims, ReadLeases leases) {
    this.ownership = ownership;
    this.claims = claims;
    this.leases = leases;
  }

  /**
   * Makes an offer if it can, for a page that has been found a hit in this turn.
   *
   * @return the test of whether it stands
   */
  @Nullable BooleanSupplier offer(long tenureId, PageRequest request) {
    Prefix prefix = request.prefix();
    if (request.after() != null
        || prefix.asKey().length() > MAX_PREFIX_BYTES
        || claims.anyChangesUnder(tenureId, prefix)) {
      return null;
    }
    long position = prefix.position();
    BitSet offered = lengths[bucketOf(position)];
    if (offered == null) {
      offered = new BitSet();
      lengths[bucketOf(position)] = offered;
    }
    offered.set(prefix.asKey().length());
    int bucket = bucketOf(prefix.asKey().hashCode());
    long recalls = recallCounts.get(bucket);
    return () -> isUnrecalled(bucket, recalls) && isServedIn(tenureId, position);
  }

  private boolean isUnrecalled(int bucket, long recallsBefore) {
    return recallCounts.get(bucket) == recallsBefore;
  }

  private boolean isServedIn(long tenureId, long position) {
    return ownership.isServing(position) && ownership.unbrokenTenureIdAt(position) == tenureId;
  }

  /**
   * Recalls every prefix of {@code keys}, which the caller has claimed.
   *
   * @param position that of all the keys
   * @param recalls gets those that have yet to complete
   */
  public void recall(long position, Set<Key> keys, List<CompletableFuture<?>> recalls) {
    BitSet offered = lengths[bucketOf(position)];
    if (offered == null) {
      return;
    }
    for (Key prefix : prefixesOf(keys, offered)) {
      recallCounts.incrementAndGet(bucketOf(prefix.hashCode()));
      CompletableFuture<?> recall = leases.block(prefix);
      leases.unblock(prefix);
      if (!recall.isDone()) {
        recalls.add(recall);
      }
    }
  }

  private static Set<Key> prefixesOf(Set<Key> keys, BitSet offered) {
    Set<Key> prefixes = new LinkedHashSet<>();
    for (Key key : keys) {
      for (int length = offered.previousSetBit(key.length());
          length > 0;
          length = offered.previousSetBit(length - 1)) {
        byte[] start = Arrays.copyOf(Raw.array(key), length);
        // The shorter ones have no tag either, or have come with an earlier key.
        if (!KeyHashes.hasTag(start) || !prefixes.add(Key.wrap(start))) {
          break;
        }
      }
    }
    return prefixes;
  }

  private static int bucketOf(long hash) {
    return (int) hash & (BUCKETS - 1);
  }
}
