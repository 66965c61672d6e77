/** Which cache server owns each position, and how that knowledge travels. */
@NullMarked
package dev.rangefence.protocol.map;

import org.jspecify.annotations.NullMarked;
