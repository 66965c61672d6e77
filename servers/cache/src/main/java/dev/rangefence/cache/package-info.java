/** The cache server: its settings, and how its parts are put together. */
@NullMarked
package dev.rangefence.cache;

import org.jspecify.annotations.NullMarked;
