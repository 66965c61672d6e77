package dev.rangefence.storage.group;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.Replica;
import dev.rangefence.store.directory.GroupPoint;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Has a leader's followers put its points on record, while no controller answers it (G11, G12). */
final class PointRelay {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  private final Loop loop;
  private final Replica<?, ?> replica;
  private final Caller<TransferMessage> caller;
  private final String self;
  private final Set<Address> beingAsked = new HashSet<>();

  PointRelay(Loop loop, Replica<?, ?> replica, Caller<TransferMessage> caller, String self) {
    this.loop = loop;
    this.replica = replica;
    this.caller = caller;
    this.self = self;
  }

  /** Asks each follower that is free. {@code saved} runs for each that succeeds. */
  void save(GroupPoint point, Runnable saved) {
    replica.membership().voters().stream()
        .filter(voter -> !voter.name().equals(self))
        .forEach(voter -> ask(voter.address(), point, saved));
  }

  private void ask(Address follower, GroupPoint point, Runnable saved) {
    if (!beingAsked.add(follower)) {
      return;
    }
    caller
        .call(follower, new TransferMessage.SaveFor(point), TIMEOUT)
        .whenComplete((reply, _) -> {
          if (reply instanceof TransferMessage.Saved(boolean committed) && committed) {
            beingAsked.remove(follower);
            saved.run();
          } else {
            loop.schedule(RETRY_PAUSE, () -> beingAsked.remove(follower));
          }
        });
  }
}
