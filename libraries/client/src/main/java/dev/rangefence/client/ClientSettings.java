package dev.rangefence.client;

import dev.rangefence.client.copies.HeapShare;
import dev.rangefence.core.Address;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/**
 * What {@link ClientBuilder} has collected, apart from the world that the client runs in.
 *
 * @param maxGatheredBytes the most that reads may hold while they wait for their other keys
 * @param pageSecret what the digests of pages are made with
 */
record ClientSettings(
    List<Address> seeds,
    Duration readTimeout,
    Duration writeTimeout,
    Copies copies,
    OptionalLong copyMemoryBytes,
    HeapShare heap,
    long maxGatheredBytes,
    long pageSecret,
    WarmUp.Plan warmUp,
    boolean compression) {}
