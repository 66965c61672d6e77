/**
 * PostgreSQL as the backing store. The rules are in {@code routines.sql}; the Java only carries
 * calls there.
 */
@NullMarked
package dev.rangefence.postgres;

import org.jspecify.annotations.NullMarked;
