/** A permission check through nested groups, beside the SQL query that it replaces. */
@NullMarked
package dev.rangefence.bench.groups;

import org.jspecify.annotations.NullMarked;
