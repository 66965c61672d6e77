/** The Raft log on disk: a ring of preallocated files. */
@NullMarked
package dev.rangefence.raft.log;

import org.jspecify.annotations.NullMarked;
