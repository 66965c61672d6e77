/** Handshakes, frames and sockets on Netty. Not for applications. */
@NullMarked
package dev.rangefence.net.internal;

import org.jspecify.annotations.NullMarked;
