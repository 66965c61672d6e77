package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.workload.Traffic;
import java.util.Arrays;
import redis.clients.jedis.util.JedisClusterCRC16;

/**
 * A query's keys, sorted by the peer's process that holds them. Keys are spread by their cluster
 * slot, but the processes stand alone, so that one MGET can span slots, which a cluster forbids.
 */
final class Shards {
  private static final int NONE = -1;

  private final Query query;
  private final Traffic traffic;
  private final int[] shardByIndex;
  private final byte[][] names;
  private final int shards;

  Shards(Query query, Traffic traffic, int shards) {
    this.query = query;
    this.traffic = traffic;
    this.shards = shards;
    shardByIndex = new int[query.size()];
    names = new byte[query.size()][];
    Arrays.fill(shardByIndex, NONE);
  }

  static int of(byte[] name, int shards) {
    return shards == 1 ? 0 : JedisClusterCRC16.getSlot(name) % shards;
  }

  void ask(int index) {
    names[index] = traffic.name(query.key(index));
    shardByIndex[index] = of(names[index], shards);
  }

  /** The keys to ask this shard for, in the query's order. */
  byte[][] names(int shard) {
    byte[][] asked = new byte[names.length][];
    int count = 0;
    for (int index = next(shard, NONE); index != NONE; index = next(shard, index)) {
      asked[count++] = names[index];
    }
    return Arrays.copyOf(asked, count);
  }

  /** The first index above {@code after} that was asked of this shard, or -1. */
  int next(int shard, int after) {
    for (int index = after + 1; index < shardByIndex.length; index++) {
      if (shardByIndex[index] == shard) {
        return index;
      }
    }
    return NONE;
  }

  /** The shard that this key is asked of, or -1. */
  int shardOf(int index) {
    return shardByIndex[index];
  }

  byte[] name(int index) {
    return names[index];
  }
}
