/** The storage node: the groups that it holds, and its dealings with placement. */
@NullMarked
package dev.rangefence.storage;

import org.jspecify.annotations.NullMarked;
