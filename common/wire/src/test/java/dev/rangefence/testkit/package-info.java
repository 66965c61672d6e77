/** A world of processes, clocks and links that runs on one thread, from one seed. */
@NullMarked
package dev.rangefence.testkit;

import org.jspecify.annotations.NullMarked;
