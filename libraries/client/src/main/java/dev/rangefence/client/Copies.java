package dev.rangefence.client;

/** How the client may use its copies of often-read values. Reads are equally fresh in each case. */
public enum Copies {
  /** Keeps no copies. */
  NONE,
  /** Asks the owner each time whether a copy is current, which saves sending its bytes. */
  REVALIDATE,
  /** Uses a copy with no message while the owner leases it, and otherwise fetches the value. */
  LEASE,
  /** Leases the keys that it reads much more often than they change, and revalidates the rest. */
  BOTH
}
