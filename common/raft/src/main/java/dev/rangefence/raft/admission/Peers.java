package dev.rangefence.raft.admission;

import dev.rangefence.core.Address;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The way to a group's other replicas. */
@FunctionalInterface
public interface Peers {
  /** Completes on admission's loop within seconds, with nothing if there was no answer. */
  CompletableFuture<Optional<Report>> ask(Address address, Inquiry inquiry);
}
