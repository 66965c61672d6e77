/** The links between cache servers that carry what deputies and relays pass on for clients. */
@NullMarked
package dev.rangefence.cache.peers;

import org.jspecify.annotations.NullMarked;
