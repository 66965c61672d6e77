/** A cluster of real processes on one machine, and the means to break it. */
@NullMarked
package dev.rangefence.cluster;

import org.jspecify.annotations.NullMarked;
