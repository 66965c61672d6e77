package dev.rangefence.client;

import dev.rangefence.core.Address;

/**
 * The cache server that owns a key.
 *
 * @param name its name in the cluster, which a linked server's application chooses
 * @param address where its cache listens, which is not where a linked application does
 */
public record Location(String name, Address address) {}
