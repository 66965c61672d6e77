/** The values that every part speaks in: keys, positions, intervals, tokens and versions. */
@NullMarked
package dev.rangefence.core;

import org.jspecify.annotations.NullMarked;
