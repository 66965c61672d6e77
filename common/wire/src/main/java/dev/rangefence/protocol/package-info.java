/** The messages between a client and a cache server. */
@NullMarked
package dev.rangefence.protocol;

import org.jspecify.annotations.NullMarked;
