package dev.rangefence.raft;

import dev.rangefence.core.Address;

/** A node that holds a replica. Its name is its identity; its address may change. */
public record Member(String name, Address address) {
  public Member {
    Names.check("node", name);
  }
}
