package dev.rangefence.client;

import org.jspecify.annotations.Nullable;

/** Where a table gets more room from, as {@link Slabs}. Any thread may ask. */
interface SlabSource {
  /** For a table whose room is fixed. */
  SlabSource NONE =
      new SlabSource() {
        @Override
        public int maxSlabs() {
          return 0;
        }

        @Override
        public byte @Nullable [] poll() {
          return null;
        }

        @Override
        public void forget(int slabs) {
          // It has given none.
        }
      };

  int maxSlabs();

  /** An array of at most {@link Slabs#MAX_BYTES}, or null if there is none just now. */
  byte @Nullable [] poll();

  /** A table that had so many has been closed. */
  void forget(int slabs);
}
