package dev.rangefence.control.lease;

import static dev.rangefence.testkit.Races.require;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.protocol.map.RangeMap;
import dev.rangefence.testkit.Races;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The lease loop applies maps while the loops of clients read them. */
final class MapHistoryRacesTest {
  @Test
  void aReaderIsNeverGivenDeltasWithAGap() {
    Races.explore(() -> {
      MapHistory history = new MapHistory();
      history.apply(update(0, 1));
      RangeMap known = history.map();
      history.apply(update(1, 2));
      Races.run(
          () -> {
            history.apply(update(0, 5));
            history.apply(update(5, 6));
          },
          () -> {
            RangeMap map = known.apply(history.since(1));
            require(
                map.epoch() >= 2 && map.ownerAt(0).id() == map.epoch(),
                "the map is that of its epoch");
            require(
                map.epoch() < 5 || map.ownerAt(Long.MAX_VALUE).id() == 5,
                "the whole map was not skipped");
          });
    });
  }

  /** Gives the server with the new epoch's number everything, or in a delta position 0. */
  private static MapUpdate update(long from, long to) {
    Interval interval = from == 0 ? Interval.ALL : new Interval(0, 0);
    return new MapUpdate(
        from,
        to,
        List.of(new CacheServer(to, "s" + to, Address.loopback((int) to))),
        List.of(new MapUpdate.Span(interval, to)),
        List.of());
  }
}
