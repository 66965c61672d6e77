package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.RawClient.Listed;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class ListingsTest extends Story {
  private static final String PREFIX = "{t}/p/";
  private static final PageRequest FIRST_PAGE = new PageRequest(Prefix.of(PREFIX), null, 100);

  @AfterEach
  void structuresAreSound() {
    a.cache().checkInvariants();
    b.cache().checkInvariants();
  }

  @Test
  void pagesFollowEachOtherInOrderAndStayUnderThePrefix() {
    List.of("{t}/p", "{t}/p0", "{u}/p/a", PREFIX + "c", PREFIX + "a", PREFIX + "é", PREFIX)
        .forEach(key -> seed(key, "v"));

    assertThat(names(list(page(null, 2)))).containsExactly("", "a", "...");
    assertThat(names(list(page("a", 2)))).containsExactly("c", "é");
    assertThat(names(list(page("b", 1)))).containsExactly("c", "...");
    assertThat(names(list(page("é", 2)))).isEmpty();
    assertThat(fetches(a)).isOne();
  }

  @Test
  void aPageStaysInMemoryWhileItsPrefixIsWritten() {
    assertThat(names(list())).isEmpty();

    committed(client.write(new Draft().put(PREFIX + "a", "v").put(PREFIX + "b", "v").done()));
    assertThat(names(list())).containsExactly("a", "b");
    committed(client.put(PREFIX + "a", null));
    assertThat(names(list())).containsExactly("b");
    var version = committed(client.put(PREFIX + "b", "again"));

    assertThat(listed(list()).keys())
        .containsExactly(new Reply.ListedKey(Key.of(PREFIX + "b"), version));
    assertThat(fetches(a)).isOne();
  }

  @Test
  void aPageIsAsOldAsTheLastWriteThatMayHaveTouchedIt() {
    long second = Duration.ofSeconds(1).toNanos();
    committed(client.put(PREFIX + "a", "v"));
    world.runFor(Duration.ofSeconds(2));
    assertThat(listed(list()).ageNanos()).as("also when fetched").isBetween(second, 2 * second);

    committed(client.put("{t}/elsewhere", "v"));
    assertThat(listed(list()).ageNanos()).isGreaterThan(second);

    committed(client.put(PREFIX + "came", "v"));
    committed(client.put(PREFIX + "came", null));
    assertThat(listed(list()).ageNanos()).isLessThan(second / 100);

    world.runFor(Duration.ofSeconds(2));
    move(a, b);
    assertThat(listed(list(clientOf(b), FIRST_PAGE)).ageNanos()).isLessThan(second / 10);
  }

  @Test
  void aPageCostsItsOwnKeysHoweverManyTheTagHas() {
    fill(client, 5000);
    long before = a.cache().stats().memoryBytes();

    assertThat(names(list(page("02000", 3)))).containsExactly("02001", "02002", "02003", "...");

    assertThat(fetches(a)).isOne();
    assertThat(a.cache().stats().memoryBytes() - before).isBetween(1L, 8000L);
  }

  @Test
  void aListingWaitsForACommitWithinItsPageAndForNoOther() {
    List.of("a", "b", "c", "d").forEach(name -> seed(PREFIX + name, "v"));
    names(list());
    Runnable letCommitReturn = a.stores().writes.shut();
    client.put(PREFIX + "d", null);
    settle();

    CompletableFuture<Listed> overlapping = list();
    CompletableFuture<Listed> apart = list(page(null, 2));
    settle();
    assertThat(apart).isDone();
    assertThat(overlapping).isNotDone();

    letCommitReturn.run();
    assertThat(names(overlapping)).containsExactly("a", "b", "c");
    assertThat(fetches(a)).isOne();
  }

  @Test
  void aStreamOfOverlappingWritesNeitherStarvesListingsNorCommitsOneAtATime() {
    names(list());
    Runnable letFirstReturn = a.stores().writes.shut();
    client.put(PREFIX + "first", "v");
    List<CompletableFuture<Listed>> listings = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      world.runFor(Duration.ofMillis(2));
      listings.add(list());
      world.runFor(Duration.ofMillis(1));
      client.put(PREFIX + "later" + i, "v");
    }
    a.stores().writes.shut();

    letFirstReturn.run();
    settle();

    assertThat(listings).allSatisfy(page -> assertThat(names(page)).containsExactly("first"));
    assertThat(fetches(a)).isOne();
    assertThat(a.cache().count(Count.STORAGE_WRITES)).isEqualTo(6);
  }

  @Test
  void aStalledCommitSendsListingsToStorageAndHoldsUpNoOtherWrite() {
    names(list());
    a.stores().writes.shut();
    client.put(PREFIX + "stalled", "v");
    settle();
    a.stores().writes.bypass();

    CompletableFuture<Listed> listing = list();
    CompletableFuture<CacheMessage> other = client.put(PREFIX + "other", "v");

    assertThat(names(listing)).as("storage has it, and has not said so").contains("stalled");
    committed(other);
  }

  @Test
  void aCommitThatOvertakesAFetchIsNotLost() {
    seed(PREFIX + "old", "v");
    Runnable letListReturn = a.stores().lists.shut();
    CompletableFuture<Listed> early = list();
    settle();
    committed(client.write(new Draft().delete(PREFIX + "old").put(PREFIX + "new", "v").done()));
    CompletableFuture<Listed> late = list();
    settle();

    letListReturn.run();

    await(early);
    assertThat(names(late)).containsExactly("new");
    assertThat(names(list())).containsExactly("new");
    assertThat(fetches(a)).isOne();
  }

  @Test
  void aWriteWhoseOutcomeIsUnknownTakesItsPageOutOfMemory() {
    names(list());
    storage.holdWrites();
    CompletableFuture<CacheMessage> write = client.put(PREFIX + "late", "v");
    settle();
    freshToken(a);
    storage.releaseWrites();
    assertThat(await(write)).isInstanceOf(Reply.Unknown.class);

    assertThat(names(list())).isEmpty();
    assertThat(fetches(a)).isEqualTo(2);
  }

  @Test
  void whatOneTenureListedIsNotServedInTheNext() {
    Runnable letListReturn = a.stores().lists.shut();
    list(page(null, 1));
    settle();
    a.stores().lists.bypass();
    names(list());
    move(a, b);
    assertThat(await(list()))
        .returns(Refusal.WRONG_OWNER, Listed::refusal)
        .returns(epoch(), Listed::mapEpoch);
    committed(clientOf(b).put(PREFIX + "new", "v"));
    move(b, a);

    letListReturn.run();
    settle();

    assertThat(names(list())).containsExactly("new");
  }

  @Test
  void aServerWhoseLeaseHasLapsedListsFromStorage() {
    names(list());
    a.owner().setLeaseLeft(Duration.ZERO);
    grant(b);
    committed(clientOf(b).put(PREFIX + "new", "v"));

    assertThat(names(list())).containsExactly("new");
  }

  @Test
  void aDeputiesReadersShareOnlyAFetchThatWasSentAfterTheyCame() {
    RawClient atDeputy = clientOf(b);
    Supplier<CompletableFuture<Listed>> ask = () -> atDeputy.page(FIRST_PAGE, true, false);
    Runnable letListReturn = b.stores().lists.shut();
    CompletableFuture<Listed> early = ask.get();
    settle();
    committed(client.put(PREFIX + "new", "v"));
    List<CompletableFuture<Listed>> late = IntStream.range(0, 50).mapToObj(_ -> ask.get()).toList();
    settle();

    letListReturn.run();

    assertThat(names(early)).isEmpty();
    assertThat(late).allSatisfy(page -> assertThat(names(page)).containsExactly("new"));
    assertThat(fetches(b)).isEqualTo(2);
  }

  @Test
  void aDeputyGivesAPageAnAgeOnlyIfNoKeyCameAndWent() {
    RawClient atDeputy = clientOf(b);
    Supplier<CompletableFuture<Listed>> ask = () -> atDeputy.page(FIRST_PAGE, true, true);
    long half = Duration.ofMillis(500).toNanos();
    committed(client.put(PREFIX + "a", "v"));
    await(ask.get());
    world.runFor(Duration.ofSeconds(1));
    assertThat(listed(ask.get()).ageNanos()).isGreaterThan(half);

    committed(client.put(PREFIX + "came", "v"));
    committed(client.put(PREFIX + "came", null));
    world.runFor(Duration.ofSeconds(1));
    assertThat(listed(ask.get()).ageNanos()).isLessThan(half);

    committed(client.put(PREFIX + "a", "again"));
    world.runFor(Duration.ofSeconds(1));
    assertThat(listed(ask.get()).ageNanos()).isLessThan(half);
  }

  @Test
  void aDeputyGivesAPageNoAgeIfTheOnlyKeyAfterItWentAndCameBack() {
    RawClient atDeputy = clientOf(b);
    Supplier<CompletableFuture<Listed>> ask = () -> atDeputy.page(page(null, 1), true, true);
    committed(client.put(PREFIX + "a", "v"));
    committed(client.put(PREFIX + "b", "v"));
    assertThat(names(ask.get())).containsExactly("a", "...");

    committed(client.put(PREFIX + "b", null));
    committed(client.put(PREFIX + "b", "back"));
    world.runFor(Duration.ofSeconds(1));

    assertThat(listed(ask.get()).ageNanos()).isLessThan(Duration.ofMillis(500).toNanos());
  }

  @Test
  void aListingThatIsLargerThanItsMemoryLeavesTheHotPageThere() {
    Node small = node("small", new CacheSettings(8 << 20, 2, 0));
    move(a, small);
    RawClient reader = clientOf(small);
    fill(reader, 10_000);
    names(list(reader, FIRST_PAGE));
    long before = small.cache().stats().memoryBytes();

    for (int after = 200; after < 10_000; after += 200) {
      assertThat(names(list(reader, page("%05d".formatted(after), 100)))).hasSize(101);
      long fetched = fetches(small);
      names(list(reader, FIRST_PAGE));
      assertThat(fetches(small)).isEqualTo(fetched);
    }

    assertThat(small.cache().stats().memoryBytes() - before).isBetween(1L << 17, 1L << 18);
    small.cache().checkInvariants();
  }

  private void fill(RawClient through, int keys) {
    for (int first = 0; first < keys; first += 1000) {
      Draft draft = new Draft();
      IntStream.range(first, first + 1000)
          .forEach(i -> draft.put(PREFIX + "%05d".formatted(i), ""));
      committed(through.write(draft.done()));
    }
  }

  private static PageRequest page(String after, int limit) {
    return new PageRequest(Prefix.of(PREFIX), after == null ? null : Key.of(PREFIX + after), limit);
  }

  private CompletableFuture<Listed> list() {
    return list(FIRST_PAGE);
  }

  private CompletableFuture<Listed> list(PageRequest page) {
    return list(client, page);
  }

  private static CompletableFuture<Listed> list(RawClient through, PageRequest page) {
    return through.page(page, false, true);
  }

  private Listed listed(CompletableFuture<Listed> reply) {
    assertThat(await(reply).refusal()).isNull();
    return await(reply);
  }

  /** The keys without their prefix, and then "..." if more follow. */
  private List<String> names(CompletableFuture<Listed> reply) {
    List<String> names = new ArrayList<>();
    listed(reply).keys().forEach(row -> names.add(row.key().toUtf8().substring(PREFIX.length())));
    if (listed(reply).more()) {
      names.add("...");
    }
    return names;
  }

  private static long fetches(Node node) {
    return node.cache().count(Count.STORAGE_LISTINGS);
  }
}
