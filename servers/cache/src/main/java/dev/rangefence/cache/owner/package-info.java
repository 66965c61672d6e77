/** A cache server's side of ownership: its lease, its tenures and its guards. */
@NullMarked
package dev.rangefence.cache.owner;

import org.jspecify.annotations.NullMarked;
