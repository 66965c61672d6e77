package dev.rangefence.controller.leader;

import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Range;
import dev.rangefence.core.Interval;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes a leader give way if a storage group that has never answered it does answer the servers.
 * That group's ranges can get no new owners under this leader (I7).
 */
final class DoubtWatch {
  /** Longer than the servers take to notice and report that a group has stopped. */
  private static final int PATIENCE_SECONDS = 10;

  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final Leases leases;
  private final Store store;
  private int seconds;

  DoubtWatch(LeaderTerm leaderTerm, ControllerState state, Leases leases, Store store) {
    this.leaderTerm = leaderTerm;
    this.state = state;
    this.leases = leases;
    this.store = store;
  }

  void start() {
    leaderTerm.every(Duration.ofSeconds(1), this::onSecond);
  }

  private void onSecond() {
    List<List<Interval>> silent = store.byGroup(state.doubts().within(Interval.ALL));
    seconds = silent.stream().anyMatch(this::answersMostOfItsOwners) ? seconds + 1 : 0;
    if (seconds == PATIENCE_SECONDS) {
      seconds = 0;
      leaderTerm.abdicate("a storage group answers the cache servers, but not this controller");
    }
  }

  /** Only a server with a range in the group keeps asking it. */
  private boolean answersMostOfItsOwners(List<Interval> group) {
    List<ServerRecord> owners =
        group.stream()
            .flatMap(interval -> state.ranges().overlapping(interval).stream())
            .map(Range::owner)
            .distinct()
            .flatMap(lease -> Stream.ofNullable(leases.get(lease)))
            .toList();
    long answered =
        owners.stream()
            .filter(leases::isPresent)
            .filter(owner -> !owner.storageTroubles.isAt(group.getFirst().first(), store))
            .count();
    return 2 * answered > owners.size();
  }
}
