/** The protocol between a cache server and the leading controller, and what both ends share. */
@NullMarked
package dev.rangefence.control.lease;

import org.jspecify.annotations.NullMarked;
