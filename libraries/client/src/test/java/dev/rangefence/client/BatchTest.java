package dev.rangefence.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BatchTest {
  private static final Prefix PREFIX = Prefix.of("{t}/");
  private static final Bytes VALUE = Bytes.utf8("value");

  private final FakeCluster cluster = new FakeCluster();
  private final RangefenceClient client = cluster.client(builder -> builder);

  @Test
  void aKeyOrPrefixOfAnotherTagIsTurnedAwayByName() {
    Batch batch = new Batch().put(key(1), VALUE);

    assertThatThrownBy(() -> batch.delete(Key.of("{u}/2")))
        .isInstanceOf(CrossTagException.class)
        .hasMessageContainingAll("same {tag}", "{t}/1", "{u}/2");
    assertThatThrownBy(() -> batch.checkEmpty(Prefix.of("{u}")))
        .isInstanceOf(CrossTagException.class);
    assertThatThrownBy(() -> new Batch().put(Key.of("a"), VALUE).put(Key.of("b"), VALUE))
        .isInstanceOf(CrossTagException.class);
  }

  @Test
  void aBatchPastALimitIsRefusedAtOnceAndNeverSent() {
    Bytes mebibyte = Bytes.wrap(new byte[1 << 20]);
    List<Listing.Item> many = IntStream.range(0, 65_537).mapToObj(BatchTest::item).toList();
    List<Batch> tooLarge =
        List.of(
            repeat(1025, (batch, i) -> batch.delete(key(i))),
            repeat(1025, (batch, i) -> batch.check(key(i), Condition.ifAbsent())),
            repeat(17, (batch, i) -> batch.checkEmpty(new Prefix(key(i)))),
            repeat(17, (batch, i) -> batch.put(key(i), mebibyte)),
            new Batch().put(key(0), Bytes.wrap(new byte[(16 << 20) + 1])),
            new Batch().checkUnchanged(new Listing(ListCursor.of(PREFIX), many, false)));

    for (Batch batch : tooLarge) {
      assertThat(client.write(batch).getNow(null))
          .isInstanceOfSatisfying(
              BatchOutcome.Refused.class,
              refused -> {
                assertThat(refused.reason()).isEqualTo(Reason.TOO_LARGE);
                assertThat(refused.detail()).contains("the limit is");
              });
    }
    assertThat(cluster.heard(Request.Write.class)).isEmpty();
  }

  @Test
  void theLaterWriteOfAKeyCountsAndChangesAfterSendingDoNot() {
    Batch batch = new Batch().delete(key(1)).put(key(1), VALUE);

    CompletableFuture<Version> done = client.commitAsync(batch);
    batch.put(key(2), VALUE);

    assertThat(cluster.world.await(done)).isEqualTo(cluster.get(key(1)).version());
    assertThat(cluster.get(key(2)).found()).isFalse();
  }

  @Test
  void aConflictNamesItsKey() {
    Batch batch = new Batch().check(key(1), Condition.ifPresent()).put(key(2), VALUE);

    assertThatThrownBy(() -> cluster.world.await(client.commitAsync(batch)))
        .cause()
        .isInstanceOfSatisfying(ConflictException.class, e -> assertThat(e.key()).hasValue(key(1)));
  }

  @Test
  void anEmptyBatchCommitsWithoutAVersion() {
    assertThat(client.commitAsync(new Batch())).isCompletedWithValue(Version.ABSENT);
  }

  @Test
  void onlyAWholeListingCanBeCheckedAndItsPagingMakesNoDifference() {
    Listing first = new Listing(ListCursor.of(PREFIX).limit(1), List.of(item(1)), true);
    Listing last = new Listing(first.next().orElseThrow(), List.of(item(2)), false);
    Listing whole = new Listing(ListCursor.of(PREFIX), List.of(item(1), item(2)), false);
    Listing skipped = new Listing(ListCursor.of(PREFIX).after(key(1)), List.of(item(2)), false);

    assertThat(last.fingerprintOfAllPages()).isEqualTo(whole.fingerprintOfAllPages());
    assertThatIllegalArgumentException().isThrownBy(() -> new Batch().checkUnchanged(first));
    assertThatIllegalArgumentException().isThrownBy(() -> new Batch().checkUnchanged(skipped));
  }

  @Test
  void aCursorThatMakesNoSenseCannotBeMade() {
    for (String untagged : List.of("", "t/", "{t", "{}/{t}/")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Prefix.of(untagged))
          .withMessageContaining("{tag}");
    }
    ListCursor cursor = ListCursor.of(PREFIX);
    assertThatIllegalArgumentException().isThrownBy(() -> cursor.limit(0));
    assertThatIllegalArgumentException().isThrownBy(() -> cursor.limit(1001));
    assertThatIllegalArgumentException().isThrownBy(() -> cursor.after(Key.of("{t}x")));
  }

  private static Batch repeat(int times, ObjIntConsumer<Batch> step) {
    Batch batch = new Batch();
    IntStream.range(0, times).forEach(i -> step.accept(batch, i));
    return batch;
  }

  private static Key key(int number) {
    return Key.of("{t}/" + number);
  }

  private static Listing.Item item(int number) {
    return new Listing.Item(key(number), new Version(1));
  }
}
