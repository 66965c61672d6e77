package dev.rangefence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.Page.Item;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ViewScanTest {
  private static final Version VERSION = new Version(7);

  /** Half of them share one position. */
  private static final List<Key> KEYS =
      IntStream.range(0, 5000)
          .mapToObj(i -> Key.of((i % 2 == 0 ? "{tag}" : "") + i))
          .sorted()
          .toList();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 16})
  void everyKeyComesOnceAndInOrderThoughRepliesHoldOnlyAFewValues(int threads) {
    List<Item> items = scan(keys -> valuesOf(keys.subList(0, Math.min(37, keys.size()))), threads);

    assertThat(items).isEqualTo(itemsOf(KEYS));
  }

  @Test
  void laterValuesAreFetchedWhileTheFirstIsAwaited() {
    CompletableFuture<Void> othersAsked = new CompletableFuture<>();
    AtomicInteger others = new AtomicInteger();
    Function<List<Key>, List<Stored>> values =
        keys -> {
          if (keys.contains(KEYS.getFirst())) {
            othersAsked.join();
          } else if (others.incrementAndGet() == 3) {
            othersAsked.complete(null);
          }
          return valuesOf(keys);
        };

    assertThat(scan(values, 4)).hasSameSizeAs(KEYS);
  }

  @Test
  void laterKeysAreListedWhileTheFirstAreAwaited() {
    CompletableFuture<Void> laterAsked = new CompletableFuture<>();
    Function<Cursor, Page> pages =
        cursor -> {
          if (cursor.interval().first() == Long.MIN_VALUE) {
            laterAsked.join();
          } else {
            laterAsked.complete(null);
          }
          return page(cursor);
        };

    assertThat(scan(pages, ViewScanTest::valuesOf, 1)).isEqualTo(itemsOf(KEYS));
  }

  @Test
  void aListingThatFailsEndsTheScanAndIsNotPassedOver() {
    Function<Cursor, Page> pages =
        cursor -> {
          if (cursor.interval().last() == Long.MAX_VALUE) {
            throw new IllegalStateException("the view is lost");
          }
          return page(cursor);
        };

    assertThatThrownBy(() -> scan(pages, ViewScanTest::valuesOf, 4)).hasMessage("the view is lost");
  }

  @Test
  void aReadThatFailsEndsTheScanAndIsNotPassedOver() {
    Function<List<Key>, List<Stored>> values =
        keys -> {
          if (keys.contains(KEYS.get(3000))) {
            throw new IllegalStateException("the view is lost");
          }
          return valuesOf(keys);
        };

    assertThatThrownBy(() -> scan(values, 4)).hasMessage("the view is lost");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 7})
  void onlyTheFirstAndLastLineAreMarkedWhereverTheBatchesEnd(int count) throws IOException {
    List<Item> items = itemsOf(KEYS.subList(0, count));
    for (boolean whole : List.of(true, false)) {
      ByteArrayOutputStream expected = new ByteArrayOutputStream();
      for (int i = 1; i <= count; i++) {
        Line line = Line.of(items.get(i - 1).key(), items.get(i - 1).value(), VERSION);
        ExportLines.write(line.exported("id", i, whole && i == count), expected);
      }
      for (int batch = 1; batch <= count; batch++) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (int from = 0; from < count; from += batch) {
          int to = Math.min(count, from + batch);
          new ExportLines(items.subList(from, to), "id").writeTo(out, from, whole && to == count);
        }
        assertThat(out.toString(UTF_8)).isEqualTo(expected.toString(UTF_8));
      }
    }
  }

  private static List<Item> scan(Function<List<Key>, List<Stored>> values, int threads) {
    return scan(ViewScanTest::page, values, threads);
  }

  private static List<Item> scan(
      Function<Cursor, Page> pages, Function<List<Key>, List<Stored>> values, int threads) {
    List<Item> all = new ArrayList<>();
    try (ViewScan<List<Item>> scan = new ViewScan<>(pages, values, it -> it, threads)) {
      for (List<Item> batch = scan.next(); batch != null; batch = scan.next()) {
        all.addAll(batch);
      }
    }
    return all;
  }

  private static Page page(Cursor cursor) {
    int from = cursor.after() == null ? 0 : KEYS.indexOf(cursor.after()) + 1;
    List<Key> keys =
        KEYS.stream()
            .skip(from)
            .filter(key -> cursor.interval().contains(key.position()))
            .limit(100)
            .toList();
    return new Page(
        keys.stream().map(key -> new Page.Entry(key, VERSION, Bytes.EMPTY)).toList(),
        keys.isEmpty() ? null : cursor.past(keys.getLast()));
  }

  private static List<Stored> valuesOf(List<Key> keys) {
    return keys.stream().map(key -> new Stored(VERSION, key.bytes())).toList();
  }

  private static List<Item> itemsOf(List<Key> keys) {
    return keys.stream().map(key -> new Item(key, key.bytes(), VERSION)).toList();
  }
}
