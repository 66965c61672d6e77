/**
 * A whole cluster of the shipped classes on one thread, with faults drawn from a seed. Only the
 * network, the clocks, the disks and Raft itself are stand-ins.
 */
@NullMarked
package dev.rangefence.simulation;

import org.jspecify.annotations.NullMarked;
