package dev.rangefence.store.directory;

import dev.rangefence.core.Address;
import java.util.List;

/** Where a group's replicas were last known to listen. */
public record GroupRoute(int group, List<Address> members) {}
