/** The way in to the keys: takes each request to its loop, and to the room that serves it. */
@NullMarked
package dev.rangefence.cache.keys;

import org.jspecify.annotations.NullMarked;
