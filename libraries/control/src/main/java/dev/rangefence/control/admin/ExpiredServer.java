package dev.rangefence.control.admin;

import dev.rangefence.core.Address;

/** A cache server whose lease ran out within the last hour, and that has not joined again. */
public record ExpiredServer(String name, Address address) {}
