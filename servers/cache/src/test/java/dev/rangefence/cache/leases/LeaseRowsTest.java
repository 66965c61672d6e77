package dev.rangefence.cache.leases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.leases.LeaseRows.Grant;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.testkit.Races;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LeaseRowsTest {
  private static final long HELD = 0;

  private record Row(int hash, ReadLeaseHolder holder) {}

  private final LeaseRows rows = new LeaseRows();
  private final List<ReadLeaseHolder> holders =
      Stream.generate(LeaseRowsTest::newHolder).limit(50).toList();

  @ParameterizedTest
  @CsvSource({"60, 5", "4, 50"})
  void itAgreesWithAMapWhileItGrowsAndShrinksWithHashesThatCollide(int keys, int clients) {
    Random random = new Random(1);
    Map<Row, Long> latestRecall = new HashMap<>();
    for (long step = 1; step < 40_000; step++) {
      Row row = new Row((random.nextInt(keys) - 30) * 16, holders.get(random.nextInt(clients)));
      Long state = latestRecall.get(row);
      boolean growing = step / 5000 % 2 == 0;
      if (random.nextInt(20) < (growing ? 12 : 1)) {
        Grant again = Long.valueOf(HELD).equals(state) ? Grant.ALREADY_HELD : Grant.AFTER_RECALL;
        assertThat(rows.add(row.hash(), row.holder()))
            .isEqualTo(state == null ? Grant.FIRST : again);
        latestRecall.put(row, HELD);
      } else if (random.nextBoolean()) {
        rows.markRecalled(row.hash(), row.holder(), step);
        latestRecall.replace(row, step);
      } else if (state != null && state != HELD) {
        assertThat(rows.removeRecalled(row.hash(), row.holder(), state - 1)).isFalse();
        assertThat(rows.removeRecalled(row.hash(), row.holder(), state)).isTrue();
        latestRecall.remove(row);
      } else {
        assertThat(rows.block(row.hash()))
            .containsExactlyInAnyOrderElementsOf(
                holders.stream()
                    .filter(holder -> latestRecall.containsKey(new Row(row.hash(), holder)))
                    .toList());
        rows.unblock(row.hash());
      }
    }
  }

  @Test
  void noLeaseIsGrantedUntilEveryWriteHasUnblocked() {
    rows.block(0);
    rows.block(0);
    rows.unblock(0);
    assertThat(rows.add(0, holders.getFirst())).isEqualTo(Grant.REFUSED);
    rows.unblock(0);
    assertThat(rows.add(0, holders.getFirst())).isEqualTo(Grant.FIRST);
  }

  private static ReadLeaseHolder newHolder() {
    return new ReadLeaseHolder(
        new ReadLeases(0), new LeaseRacesTest.IdleLink(new Races.HeldLoop()), new Counters());
  }
}
