package dev.rangefence.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.placement.Decision.EndGroup;
import dev.rangefence.raft.Entry;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.TabletRoute;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PlanTest {
  /** As 3da36f2 wrote it: group 1 has ended, and group 2, on node a, has every position. */
  private static final String FORMAT_1 =
      "AAAAAQAAAAMBAWEBYQAAAAEAAQAAAAIBAQFhAAABgAAAAAAAAAB//////////wAAAAAAAA" + "ADAAAAAg==";

  private final Plan plan = new Plan(_ -> {});
  @TempDir Path folder;

  @Test
  void aSnapshotInFormat1Opens() throws IOException {
    Files.write(folder.resolve("placement"), Base64.getDecoder().decode(FORMAT_1));

    plan.restore(folder);

    plan.checkInvariants();
    assertThat(plan.ended).containsExactly(1);
    assertThat(plan.nextGroup()).isEqualTo(3);
    assertThat(plan.routeOf(plan.groups.get(2)).members()).containsExactly(new Address("a", 1));
    assertThat(plan.directory.at(0)).isEqualTo(new TabletRoute(Interval.ALL, 3, 2));
  }

  @Test
  void pointsOnlyRiseAndOutlastASnapshot() throws IOException {
    witnessed(new GroupPoint(4, 2, 5, 9), "cache-1");
    witnessed(new GroupPoint(4, 1, 70, 12), "cache-2");
    plan.apply(List.of(new Entry<>(1, new EndGroup(3))));
    witnessed(GroupPoint.at(3, 1, 1), "cache-2");
    plan.snapshot().writeTo(folder);

    Plan restored = new Plan(_ -> {});
    restored.restore(folder);

    assertThat(restored.points.values()).containsExactly(new GroupPoint(4, 2, 5, 12));
    assertThat(restored.witnesses).containsExactly("cache-1", "cache-2");
    assertThat(restored.ended).containsExactly(3);
    assertThat(restored.nextGroup()).as("above any group that a witness knows").isEqualTo(5);
  }

  @Test
  void aBitThatFlipsBeforeASnapshotIsSummedIsNoticed() throws IOException {
    plan.snapshot().writeTo(folder);
    byte[] bytes = Files.readAllBytes(folder.resolve("placement"));
    bytes[bytes.length - 1] ^= 1;
    Files.write(folder.resolve("placement"), bytes);

    assertThatThrownBy(() -> plan.restore(folder)).hasMessageContaining("checksum");
  }

  @Test
  void aLaterFormatIsRefused() throws IOException {
    Files.write(folder.resolve("placement"), new byte[] {0, 0, 0, 3});
    assertThatThrownBy(() -> plan.restore(folder)).hasMessageContaining("format 3");
  }

  private void witnessed(GroupPoint point, String witness) {
    plan.apply(
        List.of(
            new Entry<>(1, new Decision.Witnessed(List.of(point), List.of(witness), List.of()))));
  }
}
