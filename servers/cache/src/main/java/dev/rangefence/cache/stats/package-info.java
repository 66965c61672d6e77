/** What a cache server counts and samples. */
@NullMarked
package dev.rangefence.cache.stats;

import org.jspecify.annotations.NullMarked;
