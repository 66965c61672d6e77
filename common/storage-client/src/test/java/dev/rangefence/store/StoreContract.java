package dev.rangefence.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What every {@link Store} must do. Each test needs a store that is empty and has no guards. */
public abstract class StoreContract {
  private static final Key KEY = Key.of("door");
  private static final Bytes OPEN = Bytes.utf8("open");
  private static final Bytes SHUT = Bytes.utf8("shut");
  private static final WriteResult APPLIED = new WriteResult.Applied();
  private static final WriteResult NOT_INSTALLED =
      new WriteResult.Refused(WriteResult.Reason.NOT_INSTALLED);

  /** Makes {@code call} on the store's loop, and waits for its result. */
  protected abstract <T> T await(Function<Store, CompletableFuture<T>> call);

  /** Makes storage lose all guards, and returns once it has a floor below 1,000. */
  protected abstract void dropGuards();

  @Test
  void aKeyThatWasNeverWrittenIsAbsent() {
    assertThat(read(KEY)).isEqualTo(Stored.ABSENT);
  }

  @Test
  void aWriteNeedsItsOwnTokenAsTheGuard() {
    assertThat(write(KEY, version(5, 1), OPEN)).isEqualTo(NOT_INSTALLED);
    assertThat(write(KEY, version(0, 1), OPEN)).isEqualTo(NOT_INSTALLED);
    cover(Interval.ALL, 5);
    assertThat(write(KEY, version(6, 1), OPEN)).isEqualTo(NOT_INSTALLED);
    assertThat(read(KEY)).isEqualTo(Stored.ABSENT);

    assertThat(write(KEY, version(5, 1), OPEN)).isEqualTo(APPLIED);
    assertThat(read(KEY)).isEqualTo(new Stored(version(5, 1), OPEN));
  }

  @Test
  void aFormerOwnersWriteIsFencedThoughTheNewOwnerNeverWrote() {
    cover(Interval.ALL, 5);
    cover(Interval.at(KEY.position()), 6);

    assertThat(write(KEY, version(5, 1), OPEN)).isEqualTo(new WriteResult.Fenced(new Token(6)));
    assertThat(read(KEY)).isEqualTo(Stored.ABSENT);
    assertThat(write(Key.of("next door"), version(5, 2), OPEN)).isEqualTo(APPLIED);
  }

  @Test
  void aResentWriteGetsTheSameAnswerEvenAfterTheRangeMoved() {
    cover(Interval.ALL, 5);
    write(KEY, version(5, 1), OPEN);
    assertThat(write(KEY, version(5, 1), OPEN)).isEqualTo(APPLIED);
    cover(Interval.ALL, 6);
    assertThat(write(KEY, version(5, 1), OPEN)).isEqualTo(APPLIED);
  }

  @Test
  void aLateCopyOfAWriteUndoesNeitherAnOverwriteNorADelete() {
    cover(Interval.ALL, 5);
    write(KEY, version(5, 1), OPEN);
    write(KEY, version(5, 2), SHUT);
    assertThat(write(KEY, version(5, 1), OPEN)).isEqualTo(new WriteResult.Fenced(new Token(5)));
    assertThat(read(KEY).value()).isEqualTo(SHUT);

    assertThat(write(KEY, version(5, 3), null)).isEqualTo(APPLIED);
    assertThat(write(KEY, version(5, 3), null)).isEqualTo(APPLIED);
    assertThat(write(KEY, version(5, 2), SHUT)).isInstanceOf(WriteResult.Fenced.class);
    assertThat(read(KEY)).isEqualTo(Stored.ABSENT);
  }

  @Test
  void anInstallNeverLowersAGuardAndSaysWhereItWasOutranked() {
    cover(new Interval(110, 119), 9);
    assertThat(install(new Interval(100, 130), 7))
        .isEqualTo(new InstallResult.Covered(new Interval(100, 109)));
    assertThat(install(new Interval(110, 130), 7))
        .isEqualTo(new InstallResult.Outranked(new Interval(110, 119), new Token(9)));
    assertThat(install(new Interval(120, 130), 7))
        .isEqualTo(new InstallResult.Covered(new Interval(120, 130)));
    assertThat(install(new Interval(110, 119), 9))
        .isEqualTo(new InstallResult.Covered(new Interval(110, 119)));
  }

  @Test
  void lostGuardsLetNothingThroughUntilAFreshTokenIsInstalled() {
    cover(Interval.ALL, 5);
    cover(Interval.ALL, 6);
    write(KEY, version(6, 1), OPEN);
    dropGuards();

    assertThat(write(KEY, version(5, 1), SHUT)).isInstanceOf(WriteResult.GuardsLost.class);
    assertThat(write(KEY, version(6, 2), SHUT))
        .isInstanceOfSatisfying(
            WriteResult.GuardsLost.class,
            lost -> {
              assertThat(lost.interval().contains(KEY.position())).isTrue();
              assertThat(lost.floor()).isGreaterThanOrEqualTo(new Token(6));
            });
    assertThat(install(Interval.ALL, 5)).isInstanceOf(InstallResult.GuardsLost.class);
    assertThat(install(Interval.ALL, 6)).isInstanceOf(InstallResult.GuardsLost.class);
    assertThat(read(KEY).value()).isEqualTo(OPEN);

    cover(Interval.ALL, 1000);
    assertThat(write(KEY, version(1000, 1), SHUT)).isEqualTo(APPLIED);
  }

  @Test
  void versionsComeInTheOrderOfTheKeys() {
    cover(Interval.ALL, 5);
    List<Key> keys = new ArrayList<>();
    List<Version> expected = new ArrayList<>();
    for (int i = 1; i <= 30; i++) {
      keys.add(Key.of("key-" + i));
      if (i % 3 > 0) {
        write(keys.getLast(), version(5, i), i % 3 == 1 ? OPEN : null);
      }
      expected.add(i % 3 == 1 ? version(5, i) : Version.ABSENT);
    }
    List<Version> found = await(store -> store.versions(keys));
    assertThat(found).isEqualTo(expected);
    List<Version> none = await(store -> store.versions(List.of()));
    assertThat(none).isEmpty();
  }

  @Test
  void theSmallestAndLargestKeysAndValuesSurvive() {
    byte[] large = new byte[Limits.MAX_VALUE_BYTES];
    new Random(1).nextBytes(large);
    Key longest = Key.copyOf(Arrays.copyOf(large, Limits.MAX_KEY_BYTES));
    cover(Interval.ALL, 5);

    assertThat(write(Key.of(""), version(5, 1), Bytes.EMPTY)).isEqualTo(APPLIED);
    assertThat(write(longest, version(5, 2), Bytes.wrap(large))).isEqualTo(APPLIED);
    assertThat(read(Key.of(""))).isEqualTo(new Stored(version(5, 1), Bytes.EMPTY));
    assertThat(read(longest)).isEqualTo(new Stored(version(5, 2), Bytes.wrap(large)));
  }

  @Test
  void aScanGivesEachLiveKeyOfItsIntervalOnceAndInOrder() {
    cover(Interval.ALL, 5);
    Bytes value = Bytes.wrap(new byte[Page.TARGET_BYTES / 8]);
    Set<Key> live = new TreeSet<>();
    for (int i = 1; i <= 60; i++) {
      // The tagged keys share a position, so a page has to end among them.
      Key key = Key.of(i % 2 == 0 ? "{tag}" + i : "key-" + i);
      write(key, version(5, i), i % 5 == 0 ? null : value);
      if (i % 5 != 0) {
        live.add(key);
      }
    }
    assertThat(scan(Interval.ALL)).containsExactlyElementsOf(live);
    Interval part = Interval.ALL.divide(5).get(1);
    live.removeIf(key -> !part.contains(key.position()));
    assertThat(scan(part)).isNotEmpty().containsExactlyElementsOf(live);
  }

  @Test
  void aScanOfKeysGivesEveryLiveKeyWithItsVersion() {
    cover(Interval.ALL, 5);
    Map<Key, Version> live = new TreeMap<>();
    for (int i = 1; i <= 60; i++) {
      Key key = Key.of("key-" + i);
      write(key, version(5, i), i % 5 == 0 ? null : i % 2 == 0 ? OPEN : Bytes.EMPTY);
      if (i % 5 != 0) {
        live.put(key, version(5, i));
      }
    }
    List<Map.Entry<Key, Version>> found = new ArrayList<>();
    pages(Interval.ALL, Store::scanKeys)
        .forEach(page -> page.entries().forEach(e -> found.add(Map.entry(e.key(), e.version()))));
    assertThat(found).containsExactlyElementsOf(live.entrySet());
  }

  private List<Key> scan(Interval interval) {
    List<Page> pages = pages(interval, Store::scan);
    assertThat(pages).allMatch(page -> page.entries().size() <= 8);
    List<Page.Entry> entries = pages.stream().flatMap(page -> page.entries().stream()).toList();
    assertThat(entries).allMatch(entry -> entry.value().length() == Page.TARGET_BYTES / 8);
    return entries.stream().map(Page.Entry::key).toList();
  }

  private List<Page> pages(
      Interval interval, BiFunction<Store, Cursor, CompletableFuture<Page>> scan) {
    List<Page> pages = new ArrayList<>();
    for (Cursor next = Cursor.over(interval); next != null; next = pages.getLast().next()) {
      Cursor cursor = next;
      pages.add(await(store -> scan.apply(store, cursor)));
    }
    return pages;
  }

  private void cover(Interval interval, long token) {
    for (List<Interval> rest = List.of(interval); !rest.isEmpty(); ) {
      InstallResult result = install(rest.getFirst(), token);
      assertThat(result).isInstanceOf(InstallResult.Covered.class);
      Interval covered = ((InstallResult.Covered) result).interval();
      assertThat(covered.first()).isEqualTo(rest.getFirst().first());
      rest = rest.getFirst().minus(covered);
    }
  }

  private InstallResult install(Interval interval, long token) {
    return await(store -> store.install(interval, new Token(token)));
  }

  private Stored read(Key key) {
    return await(store -> store.read(key));
  }

  private WriteResult write(Key key, Version version, @Nullable Bytes value) {
    return await(store -> store.write(key, version, value));
  }

  private static Version version(long token, int sequence) {
    return Version.of(new Token(token), sequence);
  }
}
