/** Times a permission check through nested groups, in several forms. */
@NullMarked
package dev.rangefence.bench.groups;

import org.jspecify.annotations.NullMarked;
