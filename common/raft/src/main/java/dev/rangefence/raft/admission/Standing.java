package dev.rangefence.raft.admission;

/** What a replica knows of its own disk. */
public enum Standing {
  /** These are the very files that it last wrote, and nobody has said otherwise. */
  SOUND,
  /** They are missing or a copy. It may have made promises that they do not show. */
  UNPROVEN,
  /** It has made promises that they do not show. */
  BEHIND
}
