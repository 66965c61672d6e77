/** Fronts an application's PostgreSQL tables. The rules are in the SQL beside these classes. */
@NullMarked
package dev.rangefence.front;

import org.jspecify.annotations.NullMarked;
