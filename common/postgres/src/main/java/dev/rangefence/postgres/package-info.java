/**
 * PostgreSQL as the backing store. The rules are in the SQL scripts beside these classes, which
 * carry calls there and tell what became of them.
 */
@NullMarked
package dev.rangefence.postgres;

import org.jspecify.annotations.NullMarked;
