/** Snapshots on disk, and their copying between nodes. */
@NullMarked
package dev.rangefence.raft.snapshot;

import org.jspecify.annotations.NullMarked;
