package dev.rangefence.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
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
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What every {@link Store} must do. Each test needs a store that is empty and has no guards. */
public abstract class StoreContract {
  private static final Key KEY = Key.of("door");
  private static final Bytes OPEN = Bytes.utf8("open");
  private static final Bytes SHUT = Bytes.utf8("shut");
  private static final HolderId HOLDER = new HolderId(-41);
  private static final Key A = Key.of("{house}a");
  private static final Key B = Key.of("{house}b");
  private static final Key C = Key.of("{house}c");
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
        .isEqualTo(new InstallResult.Covered(new Interval(100, 109), Token.NONE));
    assertThat(install(new Interval(110, 130), 7))
        .isEqualTo(new InstallResult.Outranked(new Interval(110, 119), new Token(9)));
    assertThat(((InstallResult.Covered) install(new Interval(120, 130), 7)).interval())
        .isEqualTo(new Interval(120, 130));
    assertThat(install(new Interval(110, 119), 9))
        .isEqualTo(new InstallResult.Covered(new Interval(110, 119), new Token(9)));
  }

  @Test
  void anInstallNamesTheGuardThatItReplacedOnlyIfThatStoodThroughout() {
    Interval range = new Interval(100, 130);
    cover(new Interval(90, 140), 5);
    assertThat(install(range, 6)).isEqualTo(new InstallResult.Covered(range, new Token(5)));
    assertThat(install(range, 6)).isEqualTo(new InstallResult.Covered(range, new Token(6)));
    cover(Interval.at(120), 7);
    assertThat(install(range, 8)).isEqualTo(new InstallResult.Covered(range, Token.NONE));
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

  @Test
  void aTokenThatIsIssuedAgainIsRefusedToItsSecondHolder() {
    cover(new Interval(110, 119), 7);
    Function<Interval, InstallResult> installForAnother =
        interval -> await(store -> store.install(interval, new Token(7), new HolderId(42)));

    assertThat(installForAnother.apply(new Interval(100, 130)))
        .isEqualTo(new InstallResult.Covered(new Interval(100, 109), Token.NONE));
    assertThat(installForAnother.apply(new Interval(110, 130)))
        .isEqualTo(new InstallResult.Outranked(new Interval(110, 119), new Token(7)));
    assertThat(install(new Interval(110, 119), 7))
        .isEqualTo(new InstallResult.Covered(new Interval(110, 119), new Token(7)));
    assertThat(install(new Interval(100, 119), 7))
        .isEqualTo(new InstallResult.Outranked(new Interval(100, 109), new Token(7)));
  }

  @Test
  void guardsStandForTheirHolderUntilAnyPositionIsTakenOrLost() {
    List<Interval> held =
        List.of(new Interval(Long.MIN_VALUE, 99), new Interval(200, Long.MAX_VALUE));
    assertThat(isGuarded(held)).isFalse();
    cover(held.getFirst(), 5);
    cover(new Interval(200, 299), 6);
    assertThat(isGuarded(held)).isFalse();
    cover(new Interval(300, Long.MAX_VALUE), 7);
    assertThat(isGuarded(held)).isTrue();
    assertThat(isGuarded(List.of(new Interval(99, 200)))).isFalse();

    await(store -> store.install(Interval.at(250), new Token(8), HolderId.NOBODY));
    assertThat(isGuarded(held)).isFalse();
    assertThat(isGuarded(List.of(held.getFirst(), new Interval(251, 400)))).isTrue();

    dropGuards();
    assertThat(isGuarded(List.of(held.getFirst()))).isFalse();
  }

  private boolean isGuarded(List<Interval> intervals) {
    return await(store -> store.isGuardedFor(HOLDER, intervals));
  }

  @Test
  void anotherWriteUnderTheSameVersionIsNoResend() {
    WriteResult fenced = new WriteResult.Fenced(new Token(5));
    cover(Interval.ALL, 5);
    write(A, version(5, 1), OPEN);
    write(B, version(5, 2), null);

    assertThat(write(A, version(5, 1), SHUT)).isEqualTo(fenced);
    assertThat(write(A, version(5, 1), null)).isEqualTo(fenced);
    assertThat(write(B, version(5, 2), Bytes.EMPTY)).isEqualTo(fenced);
    assertThat(write(version(5, 1), new Change(A, OPEN), new Change(C, OPEN))).isEqualTo(fenced);
    assertThat(readEach(A, B, C))
        .containsExactly(new Stored(version(5, 1), OPEN), Stored.ABSENT, Stored.ABSENT);
  }

  @Test
  void aBatchIsAppliedWholeAndMayBeResent() {
    cover(Interval.ALL, 5);
    write(A, version(5, 1), OPEN);
    Change[] rename = {new Change(A, null), new Change(B, OPEN), new Change(C, SHUT)};

    assertThat(write(version(5, 2), rename)).isEqualTo(APPLIED);
    cover(Interval.ALL, 6);
    assertThat(write(version(5, 2), rename)).isEqualTo(APPLIED);
    assertThat(readEach(C, A, B))
        .containsExactly(
            new Stored(version(5, 2), SHUT), Stored.ABSENT, new Stored(version(5, 2), OPEN));
  }

  @Test
  void aLateBatchChangesNoKeyIfItMayNotChangeAll() {
    cover(Interval.ALL, 5);
    write(B, version(5, 2), SHUT);
    Change[] late = {new Change(A, OPEN), new Change(B, OPEN), new Change(C, OPEN)};

    assertThat(write(version(5, 1), late)).isEqualTo(new WriteResult.Fenced(new Token(5)));
    cover(Interval.ALL, 6);
    assertThat(write(version(5, 3), late)).isEqualTo(new WriteResult.Fenced(new Token(6)));
    assertThat(readEach(A, B, C))
        .containsExactly(Stored.ABSENT, new Stored(version(5, 2), SHUT), Stored.ABSENT);
  }

  @Test
  void theLargestBatchSurvives() {
    int valueBytes = Limits.MAX_BATCH_BYTES / Limits.MAX_BATCH_KEYS - "{house}00000".length();
    Change[] changes = changes(0, Limits.MAX_BATCH_KEYS, Bytes.wrap(new byte[valueBytes]));
    cover(Interval.ALL, 5);

    assertThat(write(version(5, 1), changes)).isEqualTo(APPLIED);
    assertThat(readEach(Arrays.stream(changes).map(Change::key).toArray(Key[]::new)))
        .containsOnly(new Stored(version(5, 1), changes[0].value()));
  }

  @Test
  void aListingGivesTheLiveKeysOfItsPrefixInUnsignedOrder() {
    cover(Interval.ALL, 5);
    Key high = Key.copyOf(new byte[] {'{', 'h', '}', '/', (byte) 0xff, (byte) 0xff});
    List<Key> inside = List.of(Key.of("{h}/"), Key.of("{h}/%_"), Key.of("{h}/a"), high);
    inside.forEach(key -> write(key, version(5, 1), OPEN));
    List.of("{h}", "{h}.", "{h}0", "a{h}/", "{i}/a")
        .forEach(outside -> write(Key.of(outside), version(5, 2), OPEN));
    write(Key.of("{h}/b"), version(5, 3), null);
    List<KeyPage.Entry> all =
        inside.stream().map(key -> new KeyPage.Entry(key, version(5, 1))).toList();

    assertThat(list("{h}/", null, 4)).isEqualTo(new KeyPage(all, false));
    assertThat(list("{h}/", null, 3)).isEqualTo(new KeyPage(all.subList(0, 3), true));
    assertThat(list("{h}/", inside.get(2), 3)).isEqualTo(new KeyPage(all.subList(3, 4), false));
    assertThat(list("{h}/", high, 3)).isEqualTo(new KeyPage(List.of(), false));
    assertThat(list("{h}/", Key.of("a"), 4)).isEqualTo(new KeyPage(all, false));
    assertThat(list("{h}/", Key.of("~"), 4)).isEqualTo(new KeyPage(List.of(), false));
    assertThat(list("{h}/%", null, 4)).isEqualTo(new KeyPage(all.subList(1, 2), false));
    KeyPage last = await(store -> store.list(high, null, 4));
    assertThat(last).isEqualTo(new KeyPage(all.subList(3, 4), false));
  }

  @Test
  void aPageIsFullHoweverManyDeletedKeysLieInItsWay() {
    cover(Interval.ALL, 5);
    write(version(5, 1), changes(0, 1000, null));
    write(version(5, 2), changes(1000, 1002, OPEN));
    write(version(5, 3), changes(1002, 2000, null));
    write(version(5, 4), changes(2000, 2002, OPEN));
    write(version(5, 5), changes(2002, 3000, null));

    KeyPage page = list("{house}", null, 3);
    assertThat(page.entries())
        .extracting(entry -> entry.key().toUtf8())
        .containsExactly("{house}01000", "{house}01001", "{house}02000");
    assertThat(page.more()).isTrue();
    assertThat(list("{house}", null, 4).more()).isFalse();
  }

  @Test
  void stampsTellOneAbsenceFromAnother() {
    Supplier<List<Stamp>> absences =
        () ->
            List.of(
                await(store -> store.stamps(List.of(A))).getFirst(),
                await(store -> store.listStamped(Key.of("{house}"), null, 10)).absences());
    cover(Interval.ALL, 5);
    assertThat(absences.get()).containsOnly(new Stamp(false, version(5, 0)));

    write(A, version(5, 1), OPEN);
    List<Stamp> present = await(store -> store.stamps(List.of(A)));
    assertThat(present).containsExactly(Stamp.ofValue(version(5, 1)));
    write(A, version(5, 2), null);
    assertThat(absences.get()).containsOnly(new Stamp(false, version(5, 2)));

    cover(Interval.ALL, 6); // The tombstone may go now.
    assertThat(absences.get()).containsOnly(new Stamp(false, version(6, 0)));
    dropGuards();
    assertThat(absences.get())
        .noneMatch(stamp -> stamp.isKnown() && version(6, 0).isAbove(stamp.lastWrite()));
  }

  @Test
  void theHighestTokenIsKnownWhereverItWasInstalledAndOutlastsTheGuards() {
    assertThat(await(Store::highestToken)).isEqualTo(Token.NONE);
    cover(Interval.ALL, 5);
    cover(Interval.at(Long.MAX_VALUE), 9);
    assertThat(await(Store::highestToken)).isEqualTo(new Token(9));
    dropGuards();
    assertThat(await(Store::highestToken)).isGreaterThanOrEqualTo(new Token(9));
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
    return await(store -> store.install(interval, new Token(token), HOLDER));
  }

  private WriteResult write(Version version, Change... changes) {
    return await(store -> store.write(new Write(version, List.of(changes))));
  }

  private List<Stored> readEach(Key... keys) {
    return Arrays.stream(keys).map(key -> await(store -> store.read(key))).toList();
  }

  private KeyPage list(String prefix, @Nullable Key after, int limit) {
    return await(store -> store.list(Key.of(prefix), after, limit));
  }

  private static Change[] changes(int from, int to, @Nullable Bytes value) {
    return IntStream.range(from, to)
        .mapToObj(i -> new Change(Key.of("{house}%05d".formatted(i)), value))
        .toArray(Change[]::new);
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
