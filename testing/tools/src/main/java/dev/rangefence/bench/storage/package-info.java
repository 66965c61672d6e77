/** Measures replicated storage alone, with no cache in front of it. */
@NullMarked
package dev.rangefence.bench.storage;

import org.jspecify.annotations.NullMarked;
