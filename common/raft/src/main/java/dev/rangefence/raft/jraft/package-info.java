/** The consensus interface, implemented by JRaft over our own transport. */
@NullMarked
package dev.rangefence.raft.jraft;

import org.jspecify.annotations.NullMarked;
