package dev.rangefence.raft;

/** A committed command. Indexes rise, with gaps where the log holds entries of its own. */
public record Entry<C>(long index, C command) {}
