package dev.rangefence.cache.keys.listings;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.keys.claims.RandomKeys;
import dev.rangefence.cache.keys.claims.SortKey;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.store.KeyPage;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class KnownKeysTest {
  private static final long TENURE = 1;

  private final NavigableMap<Key, Version> storage = new TreeMap<>();
  private long charged;
  private final KnownKeys known = new KnownKeys(bytes -> charged += bytes);
  private long now;

  @Test
  void everyPageThatItFindsIsStoragesAndIsNoOlderThanItSays() {
    Random random = new Random(1);
    Map<PageRequest, Long> changedAt = new HashMap<>();
    while (changedAt.size() < 60) {
      Prefix prefix = new Prefix(RandomKeys.under(tag(random), random, 2));
      Key after = RandomKeys.under(tag(random), random, 3);
      changedAt.put(
          new PageRequest(prefix, prefix.matches(after) ? after : null, 1 + random.nextInt(8)), 0L);
    }
    PageRequest[] requests = changedAt.keySet().toArray(PageRequest[]::new);
    int hits = 0;
    for (int step = 0; step < 10_000; step++) {
      Map<PageRequest, KeyPage> before = new HashMap<>();
      changedAt.keySet().forEach(request -> before.put(request, stored(request)));
      Key key = RandomKeys.under(tag(random), random, 3);
      write(key, random.nextInt(10) < 2 + step / 1000 % 2 * 6);
      changedAt.replaceAll((request, at) -> before.get(request).equals(stored(request)) ? at : now);

      PageRequest request = requests[random.nextInt(requests.length)];
      KnownKeys.Found found = known.find(TENURE, request);
      if (found == null) {
        int ahead = request.limit() + 1 + random.nextInt(3);
        known.learn(
            TENURE,
            request,
            stored(new PageRequest(request.prefix(), request.after(), ahead)),
            now);
        found = known.find(TENURE, request);
      } else {
        hits++;
      }
      assertThat(found.page()).isEqualTo(stored(request));
      assertThat(found.sinceNanos()).isGreaterThanOrEqualTo(changedAt.get(request));
      assertThat(known.find(TENURE + 1, request)).isNull();

      switch (random.nextInt(12)) {
        case 0 -> known.evict();
        case 1 -> known.forget(SortKey.at(TENURE, key));
        default -> known.checkInvariants();
      }
    }
    assertThat(hits).isBetween(2000, 9500);
    assertThat(charged).isEqualTo(known.bytes());
  }

  @Test
  void aPrefixThatIsUsedAsAQueueStaysKnownAndGivesItsMemoryBack() {
    PageRequest head = new PageRequest(Prefix.of("{t}"), null, 10);
    known.learn(TENURE, head, stored(head), now);
    long whenEmpty = known.bytes();

    for (int i = 0; i < 20_000; i++) {
      write(Key.of("{t}%05d".formatted(i)), true);
    }
    known.checkInvariants();
    for (int i = 0; i < 20_000; i++) {
      assertThat(known.find(TENURE, head).page()).isEqualTo(stored(head));
      write(Key.of("{t}%05d".formatted(i)), false);
    }

    assertThat(known.bytes()).isEqualTo(whenEmpty);
  }

  private static String tag(Random random) {
    return random.nextInt(8) == 0 ? "{u}" : "{t}";
  }

  private void write(Key key, boolean put) {
    Version version = new Version(++now);
    storage.compute(key, (_, _) -> put ? version : null);
    known.set(TENURE, key, put ? version : Version.ABSENT, now);
  }

  private KeyPage stored(PageRequest request) {
    Key after = request.after();
    return KeyPage.of(
        storage
            .tailMap(after == null ? request.prefix().asKey() : after, after == null)
            .entrySet()
            .stream()
            .takeWhile(row -> request.prefix().matches(row.getKey()))
            .limit(request.limit() + 1)
            .map(row -> new KeyPage.Entry(row.getKey(), row.getValue()))
            .toList(),
        request.limit());
  }
}
