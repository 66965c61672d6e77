/** What the JDBC driver loads by name, and so has to be public. Not for applications. */
@NullMarked
package dev.rangefence.postgres.internal;

import org.jspecify.annotations.NullMarked;
