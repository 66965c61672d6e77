/**
 * What clients sent and got back, and when. No class here reads a real clock or starts a thread.
 */
@NullMarked
package dev.rangefence.verify.history;

import org.jspecify.annotations.NullMarked;
