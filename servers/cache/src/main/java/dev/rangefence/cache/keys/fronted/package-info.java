/** Hits, misses and drops of the keys of fronted tables (F3, F5, F7). */
@NullMarked
package dev.rangefence.cache.keys.fronted;

import org.jspecify.annotations.NullMarked;
