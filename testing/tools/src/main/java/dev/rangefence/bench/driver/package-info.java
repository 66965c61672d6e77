/** The client side of each system under test. */
@NullMarked
package dev.rangefence.bench.driver;

import org.jspecify.annotations.NullMarked;
