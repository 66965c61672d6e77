package dev.rangefence.raft.admission;

import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to an {@link Inquiry}.
 *
 * @param contacts where the sender believes its peers to be, and whether it hears them
 * @param proof an entry that the sender, as leader, created and applied after the inquiry arrived
 */
public record Report(
    Member from,
    long lineage,
    List<Boot> boots,
    DiskState disk,
    ReplicaState state,
    List<AddressBook.Contact> contacts,
    @Nullable LogPoint proof) {

  String name() {
    return from.name();
  }
}
