package dev.rangefence.store.replicated;

import dev.rangefence.core.Address;
import dev.rangefence.store.replicated.StorageMessage.Relay;
import dev.rangefence.store.replicated.StorageMessage.ToGroup;

/** A way to a group's leader: {@code member} leads, or it relays to the one that does. */
record LeaderPath(Address member, boolean relayed) {
  StorageMessage wrap(ToGroup request) {
    return relayed ? new Relay(request) : request;
  }
}
