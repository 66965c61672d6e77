/** The open-loop load generator, which runs as a process of its own for each run. */
@NullMarked
package dev.rangefence.bench.load;

import org.jspecify.annotations.NullMarked;
