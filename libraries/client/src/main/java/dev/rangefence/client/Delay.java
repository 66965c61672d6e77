package dev.rangefence.client;

/**
 * Where most of a slow query's time went. A query is slow if it takes half a millisecond more than
 * the fastest round trip to the server that answered it last.
 */
public enum Delay {
  /** Before its request left: the client's loop was busy, or held it back for a busy server. */
  CLIENT,
  /** On the way to the server, or in its queue: its loop was busy, or had no core. */
  SERVER,
  /** On the way back, or in the client's queue: the reply was large, or either loop was busy. */
  REPLY,
  /** A key was not cached, and came from storage. */
  MISS,
  /** A key was being written. */
  WRITE,
  /** A key's range was changing owners, or its owner was out, or the request had to be repeated. */
  OWNERSHIP,
  /** The first answers did not prove one instant, and had to be confirmed. */
  SECOND_ROUND;

  /**
   * The slow queries that one {@link Delay} is to blame for.
   *
   * @param nanos the time that they took, all together
   */
  public record Total(long queries, long nanos) {}
}
