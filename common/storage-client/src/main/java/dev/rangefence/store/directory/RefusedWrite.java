package dev.rangefence.store.directory;

import dev.rangefence.core.Version;

/** A write that reached {@code node} and was not applied. Its key is given only as a position. */
public record RefusedWrite(
    String node, String sender, long position, Version version, Why why, long wallMillis) {
  /** What stopped it. */
  public enum Why {
    FENCED,
    GUARDS_LOST,
    NOT_INSTALLED,
    /** The node did not lead a group that takes writes for the key, so no guard was looked at. */
    MISROUTED,
    /** The node was overloaded, or its disk was full. */
    SHED
  }
}
