/** The order among writes and listings whose keys overlap (B2). */
@NullMarked
package dev.rangefence.cache.keys.claims;

import org.jspecify.annotations.NullMarked;
