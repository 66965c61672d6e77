package dev.rangefence.bench.check;

/** What one answer turned out to be. */
public enum Verdict {
  FRESH,
  /** It had certainly been replaced before the read began. */
  STALE,
  /** Another key's value, damaged bytes, a refused write's value, or a lost key. */
  WRONG
}
