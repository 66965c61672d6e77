package dev.rangefence.storage.group;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.raft.LogPosition;
import dev.rangefence.store.directory.GroupMark;
import dev.rangefence.store.replicated.Reminder;
import dev.rangefence.store.replicated.StorageMessage;
import java.util.List;

/**
 * What a replica asks its group before it is deleted (G9). It may be no member only because the
 * others are from another history, and then it holds the last evidence of that.
 */
final class Farewell {
  private final int group;
  private final PlacementQueries placement;
  private final Caller<StorageMessage> caller;
  private volatile LogPosition confirmed = LogPosition.START;

  Farewell(int group, PlacementQueries placement, Caller<StorageMessage> caller) {
    this.group = group;
    this.placement = placement;
    this.caller = caller;
  }

  /** If not, it asks the members, so that a later call may say yes. Any thread. */
  boolean isConfirmed(LogPosition acknowledged) {
    if (acknowledged.equals(confirmed)) {
      return true;
    }
    placement.find(group).thenAccept(found -> found.ifPresent(it -> remind(it, acknowledged)));
    return false;
  }

  private void remind(List<Address> members, LogPosition entry) {
    if (members.isEmpty()) {
      confirmed = entry; // The group has ended, and left no log to compare.
    }
    Reminder reminder = new Reminder(GroupMark.at(group, entry.term(), entry.index()), 0);
    for (Address member : members) {
      reminder
          .isConfirmedBy(member, caller)
          .thenAccept(has -> {
            if (has) {
              confirmed = entry;
            }
          });
    }
  }

  void close() {
    caller.close();
  }
}
