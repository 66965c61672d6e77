package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Guards that fall where nothing is written. */
class GuardAuditTest extends Story {
  private static final List<Long> EVERY_RANGE =
      Interval.ALL.divide(64).stream().map(Interval::middle).toList();

  @Test
  void lostGuardsArePutBackBeforeAnOutageOfTheControllersFindsThem() {
    cluster.storage.dropGuards();
    cluster.runFor(seconds(5));
    killControllers();

    cluster.runFor(seconds(10));

    assertThat(EVERY_RANGE).allMatch(cluster::takesWrites);
  }

  @Test
  void withNoControllerADeniedGuardTakesOutOnlyItsOwnRange() {
    Interval range = cluster.await(cluster.admin.locate(POSITION)).interval();
    Token stray = cluster.await(cluster.admin.takeFloor());
    killControllers();
    Store store = cluster.wires.get(b.name());
    cluster.await(
        b.process.call(() -> store.install(Interval.at(POSITION), stray, HolderId.NOBODY)));

    cluster.runFor(seconds(4));

    assertThat(EVERY_RANGE)
        .filteredOn(position -> !cluster.takesWrites(position))
        .containsExactly(range.middle());
    assertThat(a.serves(POSITION)).isFalse();
  }
}
