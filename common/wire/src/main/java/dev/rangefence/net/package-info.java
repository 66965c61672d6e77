/** The real world behind loops and links: Netty, the handshake and TLS. */
@NullMarked
package dev.rangefence.net;

import org.jspecify.annotations.NullMarked;
