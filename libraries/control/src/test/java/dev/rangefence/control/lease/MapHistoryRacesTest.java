package dev.rangefence.control.lease;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.testkit.Races;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The lease loop applies maps while the loops of clients read them. */
final class MapHistoryRacesTest {
  @Test
  void aReaderIsNeverGivenDeltasWithAGap() {
    Races.explore(() -> {
      MapHistory history = Races.shared(new MapHistory());
      history.apply(whole(1));
      history.apply(delta(1));
      Races.run(
          () -> {
            history.apply(whole(5));
            history.apply(delta(5));
          },
          () -> {
            MapUpdate changes = history.changesSince(1, 100);
            require(changes == null || changes.toEpoch() == 2, "no delta leaps over a whole map");
          });
    });
  }

  private static MapUpdate whole(long epoch) {
    return new MapUpdate(0, epoch, List.of(), List.of(), List.of());
  }

  private static MapUpdate delta(long from) {
    return new MapUpdate(from, from + 1, List.of(), List.of(), List.of());
  }
}
