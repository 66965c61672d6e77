package dev.rangefence.core.internal;

/** The largest inputs that Rangefence takes. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 4 << 10;
  public static final int MAX_VALUE_BYTES = 16 << 20;
  public static final int MAX_KEYS_PER_READ = 1024;
  public static final int MAX_BATCH_KEYS = 1024;

  /** The keys and values of one batch together. */
  public static final int MAX_BATCH_BYTES = MAX_VALUE_BYTES + (1 << 20);

  public static final int MAX_BATCH_PREFIXES = 16;

  /** The keys under all the prefixes that a batch requires to be unchanged. */
  public static final int MAX_CHECKED_LISTING_KEYS = 65_536;

  public static final int MAX_KEYS_PER_PAGE = 1000;

  /** Room for the largest value and whatever travels with it. */
  public static final int MAX_FRAME_BYTES = MAX_VALUE_BYTES + (8 << 20);

  private Limits() {}
}
