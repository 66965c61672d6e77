package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.rangefence.client.copies.PageNames;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimWorld;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ListingTest {
  private static final Prefix PREFIX = Prefix.of("{t}/");
  private static final Key A = Key.of("{t}/a");
  private static final Key M = Key.of("{t}/m");
  private static final Key Z = Key.of("{t}/z");
  private static final Key FLAG = Key.of("flag");

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;
  private final RangefenceClient client = cluster.client(builder -> builder.copies(Copies.NONE));
  private int runs;

  @Test
  void aPageIsAskedOfTheNewOwnerAfterAMove() {
    cluster.set(A, "v");
    world.wires().hold("app", "a");
    CompletableFuture<Listing> page = client.listAsync(PREFIX);
    world.runFor(ofMillis(5));
    cluster.moveAllTo("b");
    world.wires().heal();

    assertThat(world.await(page).keys()).containsExactly(A);
    assertThat(readsOfPages().map(Request.Read::mapEpoch)).containsExactly(1L, 2L);
  }

  @Test
  void aDeputyListsForAnOwnerThatIsSilentOrCutOffFromStorage() {
    cluster.set(A, "v");
    cluster.refusing.put("a", Refusal.UNAVAILABLE);
    assertThat(world.await(client.listAsync(PREFIX)).keys()).containsExactly(A);

    cluster.process("a").pause();
    assertThat(world.await(client.listAsync(PREFIX)).keys()).containsExactly(A);
    assertThat(readsOfPages().filter(Request.Read::deputy)).hasSize(2);
  }

  @Test
  void aRenameBetweenTwoPagesIsNeverSeenAsBothNames() {
    cluster.set(A, "v");
    cluster.set(M, "v");

    List<Key> seen =
        snapshot(view ->
            view.listPageAsync(ListCursor.of(PREFIX).limit(1))
                .thenCompose(first -> {
                  inFirstRun(() -> {
                    cluster.delete(A);
                    cluster.set(Z, "v");
                  });
                  return view.listPageAsync(first.next().orElseThrow().limit(10))
                      .thenApply(rest ->
                          Stream.concat(first.keys().stream(), rest.keys().stream()).toList());
                }));

    assertThat(seen).containsExactly(M, Z);
    assertThat(runs).isEqualTo(2);
  }

  @Test
  void aPageThatIsTheSameAgainSaysNothingOfTheTimeBetween() {
    // The flag is up only while A exists, so an empty page and a raised flag never go together.
    String seen =
        snapshot(view ->
            view.listAsync(PREFIX)
                .thenCompose(page -> {
                  inFirstRun(() -> {
                    cluster.set(A, "v");
                    cluster.set(FLAG, "up");
                    afterTheNextRead(() -> {
                      cluster.delete(FLAG);
                      cluster.delete(A);
                    });
                  });
                  return view.getAsync(FLAG).thenApply(flag -> page.keys() + " " + flag.found());
                }));

    assertThat(seen).isEqualTo("[] false");
  }

  @Test
  void pagesAndKeysThatAreOldEnoughAreAskedForOnce() {
    cluster.set(A, "v");
    world.runFor(ofMillis(100));

    List<Versioned> values =
        snapshot(view -> view.listAsync(PREFIX).thenCompose(page -> view.getAllAsync(page.keys())));

    assertThat(values).containsExactly(cluster.get(A));
    assertThat(readsOfPages()).hasSize(1);
    assertThat(client.stats().secondRounds()).isZero();
  }

  @Test
  void oneCallListsSeveralPrefixesAndBringsTheValuesThatWereAskedFor() {
    Key other = Key.of("{u}/a");
    List.of(A, M, Z, other).forEach(key -> cluster.set(key, "of " + key));
    ListCursor two = ListCursor.of(PREFIX).withValues().limit(2);
    ListCursor others = ListCursor.of(Prefix.of("{u}"));

    List<Listing> pages =
        snapshot(view -> view.listPagesAsync(List.of(two, others, others.withValues())));

    assertThat(pages.get(0).values()).containsExactly(cluster.get(A), cluster.get(M));
    assertThat(pages.get(1).keys()).containsExactly(other);
    assertThatIllegalStateException().isThrownBy(pages.get(1)::values);
    assertThat(pages.get(2).values()).containsExactly(cluster.get(other));
    assertThat(world.await(client.listPageAsync(pages.get(0).next().orElseThrow())).values())
        .containsExactly(cluster.get(Z));
    assertThat(world.await(client.listAllAsync(List.of()))).isEmpty();
  }

  @Test
  void aListingHasAllItsKeysValuesAndTheDigestOfItsPages() {
    List<Key> keys = fill(2001);
    ListCursor all = ListCursor.of(PREFIX).withValues();
    Listing lastPage = world.await(client.listPageAsync(all));
    while (lastPage.next().isPresent()) {
      lastPage = world.await(client.listPageAsync(lastPage.next().orElseThrow()));
    }

    List<Listing> listings =
        world.await(
            client.listAllAsync(
                List.of(ListCursor.of(Prefix.of("{u}")), all, all.after(keys.get(0)))));

    assertThat(listings).map(Listing::size).containsExactly(0, 2001, 2000);
    Listing whole = listings.get(1);
    assertThat(whole.keys()).isEqualTo(keys);
    assertThat(whole.values()).isEqualTo(keys.stream().map(cluster::get).toList());
    assertThat(whole.keyBytes()).isEqualTo(2001L * keys.get(0).length());
    assertThat(whole.next()).isEmpty();
    assertThat(whole.digest()).isEqualTo(lastPage.digest());
    assertThat(world.await(client.listAsync(PREFIX)).names()).hasSize(2001).endsWith("002000");
  }

  @Test
  void aListingOfTooManyKeysFailsAndGivesNone() {
    fill(Listing.MAX_KEYS + 1);

    Throwable thrown = world.await(client.listAsync(PREFIX).handle((none, why) -> why));

    assertThat(((ReadException) Causes.unwrap(thrown)).reason()).isEqualTo(Reason.TOO_LARGE);
  }

  @Test
  void aCursorWithALimitIsOnlyForPages() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.listAsync(ListCursor.of(PREFIX).limit(10)))
        .withMessageContaining("listPage");
  }

  private List<Key> fill(int count) {
    List<Key> keys =
        IntStream.range(0, count).mapToObj(i -> Key.of("{t}/%06d".formatted(i))).toList();
    keys.forEach(key -> cluster.set(key, "v"));
    return keys;
  }

  @Test
  void aPagesNameIsNoKeyAndGivesThePageBack() {
    Prefix longest = Prefix.of("{t}" + "x".repeat(4093));
    List<PageRequest> pages =
        List.of(
            new PageRequest(PREFIX, null, 1000),
            new PageRequest(PREFIX, null, 1),
            new PageRequest(PREFIX, PREFIX.asKey(), 1),
            new PageRequest(PREFIX, A, 1),
            new PageRequest(Prefix.of("{t}"), A, 1),
            new PageRequest(longest, longest.asKey(), 7));
    Key name = PageNames.of(pages.get(0));
    Key sameBytes = Key.copyOf(name.bytes().toByteArray());

    assertThat(pages).map(PageNames::of).doesNotHaveDuplicates();
    assertThat(pages).map(PageNames::of).map(PageNames::pageOf).isEqualTo(pages);
    assertThat(sameBytes).isNotEqualTo(name);
    assertThat(PageNames.isPage(sameBytes)).isFalse();
  }

  @Test
  void tooManyPagesInOneCallAreRefused() {
    CompletableFuture<?> pages = client.listAllAsync(nCopies(1025, ListCursor.of(PREFIX)));

    Throwable thrown = world.await(pages.handle((none, why) -> why));

    assertThat(((ReadException) Causes.unwrap(thrown)).reason()).isEqualTo(Reason.TOO_LARGE);
  }

  @Test
  void aLeasedPageIsReadWithNoMessageUntilItsPrefixIsRecalled() {
    cluster.set(A, "v");
    RangefenceClient copying = withThePageLeased();
    cluster.heard.clear();

    assertThat(world.await(copying.listAsync(PREFIX)).names()).containsExactly("a");
    assertThat(readsOfPages()).isEmpty();

    recallThePage();
    cluster.delete(A);
    assertThat(world.await(copying.listAsync(PREFIX)).names()).isEmpty();
  }

  @Test
  void aPageThatIsLeasedAgainSaysNothingOfTheTimeBetween() {
    // As above, but the flag is read first, and the page is an old copy with a new lease.
    RangefenceClient copying = withThePageLeased();
    recallThePage();
    cluster.set(A, "v");
    cluster.set(FLAG, "up");
    CompletableFuture<Boolean> pageIsBack = new CompletableFuture<>();
    CompletableFuture<Boolean> raised =
        copying.snapshotAsync(view ->
            view.getAsync(FLAG)
                .thenCompose(flag ->
                    pageIsBack
                        .thenCompose(back -> view.listAsync(PREFIX))
                        .thenApply(empty -> flag.found())));
    world.runFor(ofMillis(5));

    cluster.delete(FLAG);
    cluster.delete(A);
    world.await(copying.listAsync(PREFIX));
    pageIsBack.complete(true);

    assertThat(world.await(raised)).isFalse();
  }

  @Test
  void stepsThatBeginTogetherShareOneRoundTrip() {
    cluster.set(A, "v");
    world.runFor(ofMillis(100));

    String seen =
        snapshot(view ->
            view.listAsync(PREFIX)
                .thenCombine(view.getAsync(A), (page, a) -> page.names() + " " + a.found()));

    assertThat(seen).isEqualTo("[a] true");
    assertThat(readsOfPages().map(read -> read.asks().size())).containsExactly(2);
    assertThat(cluster.heard(Request.Read.class)).isEmpty();
  }

  @Test
  void differentKeysNeverGetOneName() {
    cluster.set(Key.of("{t}/\uFFFD"), "v");
    assertThat(world.await(client.listAsync(PREFIX)).names()).containsExactly("\uFFFD");

    cluster.set(Key.wrap(new byte[] {'{', 't', '}', '/', -1}), "v");
    assertThatIllegalStateException()
        .isThrownBy(world.await(client.listAsync(PREFIX))::names)
        .withMessageContaining("keys()");
  }

  private RangefenceClient withThePageLeased() {
    RangefenceClient copying = cluster.client(builder -> builder.copies(Copies.BOTH));
    for (int read = 0; read < 10; read++) {
      world.await(copying.listAsync(PREFIX));
    }
    return copying;
  }

  private void recallThePage() {
    cluster.recall(PREFIX.asKey());
    world.runFor(ofMillis(5));
  }

  private Stream<Request.Read> readsOfPages() {
    return cluster.heard(Request.ReadWithPages.class).map(Request.ReadWithPages::read);
  }

  private <T> T snapshot(Function<Snapshot, CompletableFuture<T>> reader) {
    return world.await(
        client.snapshotAsync(view -> {
          runs++;
          return reader.apply(view);
        }));
  }

  private void inFirstRun(Runnable change) {
    if (runs == 1) {
      change.run();
    }
  }

  private void afterTheNextRead(Runnable change) {
    if (cluster.heard(Request.Read.class).findAny().isPresent()) {
      change.run();
    } else {
      cluster.app.loop().schedule(1000, () -> afterTheNextRead(change));
    }
  }
}
