package dev.rangefence.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Interval;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.StorageOverview.Group;
import dev.rangefence.store.directory.TabletInfo;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Each look has a letter for each group: led, with no leader, or its tablet handed over. */
class LostTabletsTest {
  private int pauses;

  @Test
  void aHealthyClusterIsNotWaitedFor() {
    assertThat(confirm(_ -> "LHL")).isEqualTo(overview("LHL"));
    assertThat(pauses).isZero();
  }

  @Test
  void aGroupBetweenLeadersIsNotLeftOut() {
    assertThat(confirm(look -> look < 20 ? "L-L" : "LLL")).isEqualTo(overview("LLL"));
  }

  @Test
  void aGroupThatChangesLeadersJustAsAnotherCountsAsLostIsNotLeftOut() {
    assertThat(confirm(look -> look % 40 == 0 ? "--L" : "-LL")).isEqualTo(overview("-LL"));
  }

  @Test
  void aTabletThatMovesBetweenHealthyGroupsIsNotLeftOut() {
    assertThat(confirm(look -> look % 40 == 0 ? "-HL" : "-LL")).isEqualTo(overview("-LL"));
  }

  @Test
  void whatStaysOutIsLostAndEachGetsTheWholePatience() {
    assertThat(confirm(look -> look < 30 ? "-LL" : "-HL")).isEqualTo(overview("-HL"));
    assertThat(pauses).isEqualTo(70);
  }

  @Test
  void leadersThatNeverSettleEndTheCommand() {
    assertThatThrownBy(() -> confirm(look -> look % 2 == 0 ? "-LL" : "L-L"))
        .hasMessageContaining("come and go");
  }

  private StorageOverview confirm(IntFunction<String> looks) {
    return LostTablets.confirm(() -> overview(looks.apply(pauses)), () -> pauses++);
  }

  private static StorageOverview overview(String look) {
    List<Group> groups = new ArrayList<>();
    List<TabletInfo> tablets = new ArrayList<>();
    for (Interval bounds : Interval.ALL.divide(look.length())) {
      char state = look.charAt(groups.size());
      int id = groups.size() + 1;
      groups.add(new Group(id, List.of("node"), state == '-' ? null : "node", true, true, 0));
      TabletPhase phase = state == 'H' ? TabletPhase.HANDED_OVER : TabletPhase.SERVING;
      tablets.add(new TabletInfo(new TabletRoute(bounds, 1, id), phase, 0, 0));
    }
    return new StorageOverview(List.of(), groups, tablets, true, 0);
  }
}
