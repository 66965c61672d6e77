package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.KeyScope;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that a link asks for, waits for or holds outlasts its user's prefix. */
final class PrefixesTest extends Story {
  private final RawClient user = clientOf(a);

  @Test
  void aWithdrawnPrefixEndsItsLeasesBeforeAnyIsExtended() {
    user.restrictTo("hr/", "sales/");
    assertThat(await(user.lease("hr/k"))).isTrue();
    user.acknowledges = false;

    user.restrictTo("sales/");
    assertThat(((Reply.Pong) await(user.call(new Request.Ping()))).leaseNanos()).isZero();
    settle();

    assertThat(user.recalls)
        .singleElement()
        .satisfies(recall -> assertThat(recall.keyHashes()).contains(Key.of("hr/k").hashCode()));
    assertThat(await(user.get("hr/k"))).isEqualTo("FORBIDDEN");
    assertThat(await(user.lease("sales/k"))).isTrue();
    assertThat(user.lastLeaseNanos).isPositive();
  }

  @Test
  void aChangeInAnApplicationsOwnAccountsEndsAPrefixsLeasesWithinASecond() {
    Set<Key> allowed = new HashSet<>(Set.of(Key.of("k")));
    user.restrictTo(allowed::contains);
    assertThat(await(user.lease("k"))).isTrue();

    allowed.clear();
    for (int ping = 0; ping < 4; ping++) {
      world.runFor(Duration.ofMillis(260));
      await(user.call(new Request.Ping()));
    }
    settle();

    assertThat(user.recalls).hasSize(1);
    assertThat(await(user.get("k"))).isEqualTo("FORBIDDEN");
  }

  @Test
  void aLeaseThatIsGrantedAsOthersAreRecalledIsStillRecalledByAWrite() {
    committed(client.put("sales/k", "old"));
    await(user.lease("hr/k"));
    user.restrictTo("sales/");
    await(user.lease("sales/k"));
    settle();
    user.recalls.clear();
    assertThat(await(user.lease("sales/k"))).isTrue();

    committed(client.put("sales/k", "new"));

    assertThat(user.recalls).hasSize(1);
  }

  @Test
  void whatWaitsForStorageIsJudgedAgainWhenItsAnswerComes() {
    seed("{hr}k", "secret");
    seed("{sales}k", "v");
    List<Runnable> gates =
        List.of(a.stores().reads.shut(), a.stores().lists.shut(), a.stores().scans.shut());
    List<CompletableFuture<String>> reads = user.getAll("{hr}k", "{sales}k");
    var listing = user.page(new PageRequest(Prefix.of("{hr}"), null, 10), false, false);
    CompletableFuture<CacheMessage> scan = user.call(new Request.Scan(Interval.ALL, null));
    settle();

    user.restrictTo("{sales}");
    gates.forEach(Runnable::run);

    assertThat(reads).map(this::await).containsExactly("FORBIDDEN", "v");
    assertThat(await(listing))
        .returns(Refusal.FORBIDDEN, RawClient.Listed::refusal)
        .returns(epoch(), RawClient.Listed::mapEpoch);
    assertThat(await(scan)).isEqualTo(new Reply.Refused(Refusal.FORBIDDEN, epoch()));
  }

  @Test
  void aReadThatItsClientLeavesUnreadGivesNothingThatIsWrittenAfterTheWithdrawal() {
    String[] keys = IntStream.range(0, 20).mapToObj(i -> "hr/" + i).toArray(String[]::new);
    Arrays.stream(keys).forEach(key -> committed(client.put(key, "x".repeat(1 << 20))));
    world.wires().hold("a", user.process.name());
    List<CompletableFuture<String>> answers = user.getAll(keys);
    settle();

    user.restrictTo("sales/");
    committed(client.put(keys[19], "secret"));
    world.wires().heal();

    assertThat(await(answers.getLast())).isEqualTo("FORBIDDEN");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void aPauseHoldsOnlyTheKeysOfItsUserThoughOthersShareTheirPosition(int termMillis) {
    user.restrictTo("sales/");
    user.call(pause(1, termMillis));
    settle();

    assertHoldsSalesAlone();
    user.call(new Request.Resume(1));
    settle();
    assertThat(stored("sales/{t}")).isEqualTo("v");
  }

  @Test
  void aPauseThatADeputyPassesOnHoldsOnlyTheKeysOfItsUser() {
    RawClient ofB = clientOf(b);
    ofB.restrictTo("sales/");
    for (int reader = 1; reader <= 2; reader++) { // The first only opens the link.
      ofB.call(new Request.RelayPause(pause(reader, 0)));
      settle();
    }

    assertHoldsSalesAlone();
  }

  @Test
  void aUserCannotNameOtherPrefixesForItsPause() {
    user.restrictTo("sales/");

    assertThat(await(user.call(new Request.PauseWithin(KeyScope.EVERY_KEY, pause(1, 0)))))
        .isEqualTo(new Reply.Refused(Refusal.FORBIDDEN, epoch()));
  }

  @Test
  void aWriteWaitsForEveryUserWhosePauseCoversIt() {
    RawClient other = clientOf(a);
    user.restrictTo("sales/");
    user.call(pause(1, 0));
    other.call(pause(1, 0));
    settle();
    CompletableFuture<CacheMessage> held = client.put("sales/{t}", "v");
    settle();

    other.call(new Request.Resume(1));
    settle();
    assertThat(held).isNotDone();
    user.restrictTo("other/");
    await(user.call(new Request.Ping()));
    settle();
    assertThat(held).as("a withdrawn prefix ends its pause").isDone();
  }

  @Test
  void aComplaintCountsOnlyBesideADeputyReadOfOneOfItsUsersKeys() {
    RawClient ofB = clientOf(b);
    ofB.restrictTo("sales/");
    for (String name : List.of("hr/k", "sales/first", "sales/second")) {
      Key key = Key.of(name);
      List<RawClient.Ask> ask = List.of(new RawClient.Ask(key, Version.ABSENT, false));
      if (name.endsWith("first")) {
        await(ofB.read(true, ask).getFirst());
      }
      ofB.call(new Request.Complaint(key.position(), 1));
      await(ofB.read(true, ask).getFirst());
    }
    ofB.call(new Request.Complaint(0, 1));
    settle();

    assertThat(b.owner().complaints)
        .containsExactly(Key.of("sales/first").position(), Key.of("sales/second").position());
  }

  @Test
  void aComplaintCountsForNoMoreReadsThanItsUserMade() {
    RawClient ofB = clientOf(b);
    ofB.restrictTo("sales/");
    Key key = Key.of("sales/k");
    await(ofB.read(true, List.of(new RawClient.Ask(key, Version.ABSENT, false))).getFirst());
    for (int i = 0; i < 100; i++) {
      ofB.call(new Request.Complaint(key.position(), 1));
    }
    settle();

    assertThat(b.owner().complaints).hasSizeLessThan(2);
  }

  @Test
  void whateverNumberItNamesAndOnlyAsThatUsersWord() {
    RawClient ofB = clientOf(b);
    ofB.restrictTo("sales/");
    Key key = Key.of("sales/k");
    await(ofB.read(true, List.of(new RawClient.Ask(key, Version.ABSENT, false))).getFirst());
    ofB.call(new Request.Complaint(key.position(), Integer.MAX_VALUE));
    settle();

    assertThat(b.owner().keysOnOneUsersWord).isOne();
  }

  private static Request.Pause pause(long reader, int termMillis) {
    return new Request.Pause(reader, termMillis, new long[] {Key.of("{t}").position()});
  }

  private void assertHoldsSalesAlone() {
    CompletableFuture<CacheMessage> own = client.put("sales/{t}", "v");
    CompletableFuture<CacheMessage> foreign = client.put("hr/{t}", "v");
    settle();

    assertThat(foreign).isDone();
    assertThat(own).isNotDone();
  }
}
