/** One checker for each promise: pure functions from a history to its violations. */
@NullMarked
package dev.rangefence.verify.check;

import org.jspecify.annotations.NullMarked;
