/** Pages of listings, and the stretches of keys that answer them (B4, R7). */
@NullMarked
package dev.rangefence.cache.keys.listings;

import org.jspecify.annotations.NullMarked;
