/** The server side of each system under test: starting, pinning, counting and stopping it. */
@NullMarked
package dev.rangefence.bench.deploy;

import org.jspecify.annotations.NullMarked;
