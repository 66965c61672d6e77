/** Writes, from their arrival to their commit (C4, C7, B3). */
@NullMarked
package dev.rangefence.cache.keys.writes;

import org.jspecify.annotations.NullMarked;
