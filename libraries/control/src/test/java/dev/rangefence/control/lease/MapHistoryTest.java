package dev.rangefence.control.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.protocol.map.MapUpdate.Span;
import dev.rangefence.protocol.map.RangeMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class MapHistoryTest {
  @Property(tries = 50)
  void aRelayThatHearsOverlappingUpdatesBringsAnyOlderMapUpToDate(@ForAll long seed) {
    Random random = new Random(seed);
    MapHistory source = new MapHistory();
    MapHistory relay = new MapHistory();
    List<RangeMap> maps = new ArrayList<>(List.of(RangeMap.EMPTY));
    for (int i = 0; i < 40; i++) {
      source.apply(replaceOneServer(source.map(), random.nextInt(4)));
      maps.add(source.map());
      if (random.nextBoolean()) {
        relay.apply(source.since(Math.max(0, relay.map().epoch() - random.nextInt(3))));
      }
    }
    relay.apply(source.since(relay.map().epoch()));

    for (RangeMap old : maps) {
      assertThat(old.apply(relay.since(old.epoch())).whole()).isEqualTo(source.map().whole());
    }
  }

  @Test
  void keepsABoundedPastAndAnswersTheRestWithAWholeMap() {
    MapHistory history = new MapHistory();
    for (int i = 0; i < 10_000; i++) {
      history.apply(replaceOneServer(history.map(), i % 4));
    }
    assertThat(history.since(9_990).spans()).hasSize(10);
    assertThat(history.changesSince(100, Integer.MAX_VALUE)).isNull();
    assertThat(history.since(100)).isEqualTo(history.map().whole());
  }

  private static MapUpdate replaceOneServer(RangeMap map, long position) {
    long id = map.epoch() + 1;
    CacheServer former = map.ownerAt(position);
    return new MapUpdate(
        map.epoch(),
        id,
        List.of(new CacheServer(id, "cache-" + id, Address.loopback(1))),
        List.of(new Span(Interval.at(position), id)),
        former == null ? List.of() : List.of(former.id()));
  }
}
