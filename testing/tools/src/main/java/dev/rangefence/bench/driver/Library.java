package dev.rangefence.bench.driver;

/** How the generator's clients reach a system. */
public enum Library {
  RANGEFENCE,
  /** A cache server inside the generator. */
  LINKED,
  GATEWAY,
  JEDIS,
  /** Jedis with copies in the client, which Valkey invalidates. */
  JEDIS_TRACKING,
  LETTUCE,
  LETTUCE_TRACKING,
  MEMCACHED,
  JDBC
}
