package dev.rangefence.protocol.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.protocol.map.MapUpdate.Span;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RangeMapTest {
  private final List<CacheServer> servers =
      LongStream.rangeClosed(1, 5)
          .mapToObj(id -> new CacheServer(id, "cache-" + id, Address.loopback((int) id)))
          .toList();
  private final RangeMap map =
      RangeMap.EMPTY.apply(
          new MapUpdate(0, 10, servers, List.of(new Span(Interval.ALL, 1)), List.of()));

  @Test
  void takesOnlyUpdatesThatAreNewsAndLeaveNoGap() {
    List<Span> toSecond = List.of(new Span(Interval.at(7), 2));

    assertThat(map.apply(new MapUpdate(5, 10, List.of(), toSecond, List.of()))).isSameAs(map);
    assertThat(map.apply(new MapUpdate(11, 12, List.of(), toSecond, List.of()))).isSameAs(map);
    RangeMap next = map.apply(new MapUpdate(8, 12, List.of(), toSecond, List.of()));
    assertThat(next.ownerAt(7)).isEqualTo(servers.get(1));
    assertThat(next.ownerAt(8)).isEqualTo(servers.get(0));
    assertThat(map.ownerAt(7)).isEqualTo(servers.get(0));
  }

  @Test
  void mapsOfOneProcessShareTheirEqualServersHoweverTheyLearnedOfThem() {
    Codec<MapUpdate> codec = Codec.of(MapUpdate.class);
    RangeMap stepped =
        map.apply(
            new MapUpdate(10, 11, List.of(), List.of(new Span(Interval.at(7), 2)), List.of()));

    RangeMap whole = RangeMap.EMPTY.apply(codec.decode(codec.encode(stepped.whole())));

    assertThat(whole.ownerAt(7)).isSameAs(stepped.ownerAt(7)).isSameAs(whole.servers().get(1));
    assertThat(whole.ownerAt(-7)).isSameAs(stepped.ownerAt(-7));
  }

  @Test
  void aWholeMapReplacesWhatWasThere() {
    List<Span> spans = List.of(new Span(Interval.at(7), 2));
    MapUpdate whole = new MapUpdate(0, 20, servers.subList(1, 2), spans, List.of());
    Codec<MapUpdate> codec = Codec.of(MapUpdate.class);

    RangeMap next = map.apply(codec.decode(codec.encode(whole)));

    assertThat(next.whole()).isEqualTo(whole);
    assertThat(next.ownerAt(8)).isNull();
  }

  @Test
  void deputiesAreSpreadOverTheOthersAndStayPutWhenAnotherServerLeaves() {
    RangeMap smaller = map.apply(new MapUpdate(10, 11, List.of(), List.of(), List.of(5L)));
    Map<Long, Integer> counts = new TreeMap<>();
    for (long position : new SplittableRandom(1).longs(4000).toArray()) {
      CacheServer deputy = map.deputyAt(position);
      counts.merge(deputy.id(), 1, Integer::sum);
      if (deputy.id() != 5) {
        assertThat(smaller.deputyAt(position)).isEqualTo(deputy);
      }
    }
    assertThat(counts).containsOnlyKeys(2L, 3L, 4L, 5L);
    assertThat(counts.values()).allMatch(count -> count > 850);
  }

  @Test
  void aDeputyIsInAnotherZoneIfAnyServerIs() {
    List<CacheServer> zoned =
        LongStream.rangeClosed(1, 4)
            .mapToObj(id -> new CacheServer(id, "c" + id, Address.loopback(1), id < 3 ? "a" : "b"))
            .toList();
    RangeMap both =
        RangeMap.EMPTY.apply(
            new MapUpdate(0, 1, zoned, List.of(new MapUpdate.Span(Interval.ALL, 1)), List.of()));
    RangeMap one = both.apply(new MapUpdate(1, 2, List.of(), List.of(), List.of(3L, 4L)));

    assertThat(new SplittableRandom(1).longs(100).mapToObj(at -> both.deputyAt(at).id()).distinct())
        .containsExactlyInAnyOrder(3L, 4L);
    assertThat(one.deputyAt(0).id()).isEqualTo(2);
  }
}
