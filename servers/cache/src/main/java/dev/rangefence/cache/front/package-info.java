/** A server's lease from a fronted database, and the drops that the relay sends to owners. */
@NullMarked
package dev.rangefence.cache.front;

import org.jspecify.annotations.NullMarked;
