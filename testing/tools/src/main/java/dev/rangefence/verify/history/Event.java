package dev.rangefence.verify.history;

/** Something that was done to the cluster: a fault, or a step such as its repair. */
public record Event(long atNanos, boolean isFault, String text) {}
