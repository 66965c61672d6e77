/** The consensus interface that storage, placement and the controller share. */
@NullMarked
package dev.rangefence.raft;

import org.jspecify.annotations.NullMarked;
