/** Hits on any thread; misses and marks on each key's one loop (C1 to C6, C9). */
@NullMarked
package dev.rangefence.cache.keys.reads;

import org.jspecify.annotations.NullMarked;
