/** Small checked files, and the free space that they need. */
@NullMarked
package dev.rangefence.raft.disk;

import org.jspecify.annotations.NullMarked;
