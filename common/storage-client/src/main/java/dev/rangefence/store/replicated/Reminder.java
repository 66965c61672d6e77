package dev.rangefence.store.replicated;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.replicated.StorageMessage.Confirmed;
import dev.rangefence.store.replicated.StorageMessage.Remind;
import dev.rangefence.store.replicated.StorageMessage.ToGroup;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * How somebody outside a group asks whether its log still has an entry that was on record (G9). A
 * replica that has gone on without the entry stops.
 *
 * @param term one that the log must have reached too
 */
public record Reminder(GroupPoint entry, long term) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Never fails. */
  public CompletableFuture<Boolean> isConfirmedBy(Address member, Caller<StorageMessage> caller) {
    ToGroup question = new ToGroup(entry.group(), new Remind(entry.term(), entry.index()));
    return caller
        .call(member, question, TIMEOUT)
        .thenApply(this::confirms)
        .exceptionally(_ -> false);
  }

  private boolean confirms(StorageMessage reply) {
    return reply instanceof Confirmed(long lastTerm) && lastTerm >= term;
  }
}
