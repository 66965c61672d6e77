/** Plants bugs in copies of the shipped classes, to show that a test would notice them. */
@NullMarked
package dev.rangefence.mutation;

import org.jspecify.annotations.NullMarked;
