/** The consensus interface without threads, sockets or real time, for tests and the simulation. */
@NullMarked
package dev.rangefence.raft.fake;

import org.jspecify.annotations.NullMarked;
