/** Checks fronted tables against SQL, while pgbench and psql write and things fail. */
@NullMarked
package dev.rangefence.verify.front;

import org.jspecify.annotations.NullMarked;
