/** G9: how a replica learns whether its disk is current, before it votes or answers. */
@NullMarked
package dev.rangefence.raft.admission;

import org.jspecify.annotations.NullMarked;
