/** Hits on any thread; misses, writes and marks on each key's one loop (C1 to C9). */
@NullMarked
package dev.rangefence.cache.keys;

import org.jspecify.annotations.NullMarked;
