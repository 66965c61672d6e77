package dev.rangefence.linked;

import dev.rangefence.core.Address;

/**
 * The cache server that owns a key.
 *
 * @param address where its cache listens, which is not where its application does
 * @param isSelf whether it is this process
 */
public record Owner(String name, Address address, boolean isSelf) {}
