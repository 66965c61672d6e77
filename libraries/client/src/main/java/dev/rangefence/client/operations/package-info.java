/** What callers wait for: the hand-over to the loop, deadlines, and retries. */
@NullMarked
package dev.rangefence.client.operations;

import org.jspecify.annotations.NullMarked;
