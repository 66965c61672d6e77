package dev.rangefence.client.copies;

/** What {@link HeapShare} knows of the application's heap. Any thread may ask. */
interface Heap {
  long maxBytes();

  /** Garbage included. */
  long usedBytes();

  /** Whether the collector has run since this was last asked. */
  boolean wasCollected();
}
