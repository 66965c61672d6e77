package dev.rangefence.client.copies;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Finds a copy that is little worth keeping, by sampling. The weakest stays on from one sample to
 * the next, so a victim is the weakest of many. Neighbouring slots are as good a sample as any,
 * since hashes put them there. On the loop.
 */
final class Victims {
  /** The cost of asking for a key, in bytes that could be sent for as much CPU. */
  static final int REQUEST_COST_BYTES = 2048;

  private static final int COPIES_PER_SAMPLE = 16;

  /** A copy's share of the slots, of which some are empty. */
  private static final int SLOTS_BYTES = CopySlots.SLOT_BYTES * 8 / 5;

  private final CopyShard[] shards;

  /** It needs no secrecy, and a fixed seed makes runs repeatable. */
  private final SplittableRandom sampler = new SplittableRandom(0);

  private @Nullable CopyShard weakestShard;
  private int weakestSlot;

  Victims(CopyShard[] shards) {
    this.shards = shards;
  }

  /** Leaves the victim in {@link #slot} of the shard that it returns. There must be some copy. */
  CopyShard inAnyShard(float unit) {
    int number = sampler.nextInt(shards.length);
    while (shards[number % shards.length].size() == 0) {
      number++;
    }
    return sample(shards[number % shards.length], unit);
  }

  /** The same within one shard. */
  CopyShard in(CopyShard shard, float unit) {
    if (!shard.equals(weakestShard)) {
      forget();
    }
    return sample(shard, unit);
  }

  private CopyShard sample(CopyShard shard, float unit) {
    CopySlots slots = shard.slots();
    CopyShard found = weakestShard == null ? shard : weakestShard;
    float least =
        weakestShard == null ? Float.POSITIVE_INFINITY : worth(found.slots(), weakestSlot, unit);
    int slot = sampler.nextInt(slots.capacity());
    for (int left = Math.min(COPIES_PER_SAMPLE, shard.size()); left > 0; slot = slots.next(slot)) {
      if (!slots.isEmpty(slot)) {
        left--;
        float worth = worth(slots, slot, unit);
        if (worth <= least) {
          least = worth;
          found = shard;
          weakestSlot = slot;
        }
      }
    }
    weakestShard = found;
    return found;
  }

  int slot() {
    return weakestSlot;
  }

  void onSlotsShifted(CopyShard shard) {
    if (shard.equals(weakestShard)) {
      forget();
    }
  }

  void forget() {
    weakestShard = null;
  }

  static float worth(CopySlots slots, int slot, float unit) {
    return worth(slots.popularity(slot, unit), slots.roughBytes(slot));
  }

  /** The work that a copy saves for each byte that it takes. */
  static float worth(float popularity, int sizeBytes) {
    return popularity * (1 + (float) REQUEST_COST_BYTES / (sizeBytes + SLOTS_BYTES));
  }
}
