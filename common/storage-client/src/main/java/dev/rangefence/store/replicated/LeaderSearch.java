package dev.rangefence.store.replicated;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.store.replicated.StorageMessage.Standing;
import dev.rangefence.store.replicated.StorageMessage.ToGroup;
import dev.rangefence.store.replicated.StorageMessage.WhoLeads;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a group's leader by asking all members at once. Only a member's claim about itself counts,
 * since followers go on naming a leader that is paused or cut off. The higher term wins.
 */
final class LeaderSearch {
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  private final int group;
  private final Caller<StorageMessage> caller;
  private final Runnable onNewLeader;
  private final Consumer<Address> onNotLeading;
  private final Set<Address> asking = new HashSet<>();
  private List<Address> listed = List.of();
  private List<Address> reported = List.of();
  private @Nullable Address leader;
  private long term;

  LeaderSearch(
      int group,
      Caller<StorageMessage> caller,
      Runnable onNewLeader,
      Consumer<Address> onNotLeading) {
    this.group = group;
    this.caller = caller;
    this.onNewLeader = onNewLeader;
    this.onNotLeading = onNotLeading;
  }

  @Nullable Address leader() {
    return leader;
  }

  /** Takes the members that the directory, or a group that sent a tablet here, has given. */
  void suggest(List<Address> members) {
    listed = members;
  }

  void doubt(Address node) {
    if (node.equals(leader)) {
      leader = null;
    }
  }

  void askAll() {
    listed.forEach(this::ask);
    reported.forEach(this::ask);
  }

  private void ask(Address member) {
    if (asking.add(member)) {
      caller
          .call(member, new ToGroup(group, new WhoLeads()), TIMEOUT)
          .whenComplete((reply, _) -> {
            asking.remove(member);
            if (reply instanceof Standing standing) {
              heard(member, standing);
            }
          });
    }
  }

  private void heard(Address member, Standing standing) {
    if (standing.term() >= term && !standing.members().isEmpty()) {
      reported = standing.members();
    }
    if (!standing.leading()) {
      doubt(member);
      onNotLeading.accept(member);
    } else if (leader == null || standing.term() > term) {
      leader = member;
      term = standing.term();
      onNewLeader.run();
    }
  }
}
