/** Threads and clocks as interfaces, so that protocol logic owns neither. */
@NullMarked
package dev.rangefence.core.time;

import org.jspecify.annotations.NullMarked;
