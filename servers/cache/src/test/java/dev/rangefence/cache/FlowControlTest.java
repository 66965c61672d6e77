package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.MemoryBudget;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Deadline;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the server does with more misses than storage can take, or with storage that is slow. */
final class FlowControlTest extends Story {
  @Test
  void aColdStartAgainstSlowStorageShedsAndIsAsBeforeOnceThatIsOver() {
    Runnable storageSpeedsUp = a.stores().reads.shut();
    List<CompletableFuture<String>> flood = flood(client, "q", 20);
    world.runFor(Duration.ofMillis(400));
    assertThat(storage.reads()).as("what storage was sent of 20,000").isLessThan(1000);

    storageSpeedsUp.run();
    settle();

    assertThat(storage.reads()).isLessThan(1000);
    assertThat(flood).allMatch(CompletableFuture::isDone);
    assertThat(flood).map(this::await).filteredOn("OVERLOADED"::equals).hasSizeGreaterThan(19_000);
    assertThat(a.cache().count(Count.SHED)).isGreaterThan(19_000);
    assertThat(client.getAll(keys("later", 1000))).map(this::await).containsOnly("absent");
  }

  @Test
  void aColdStartIsRefusedAtItsDeadlineWhileStorageIsStillShut() {
    Runnable storageSpeedsUp = a.stores().reads.shut();
    client.deadline = in(Duration.ofMillis(400));
    List<CompletableFuture<String>> flood = flood(client, "q", 20);
    world.runFor(Duration.ofMillis(400));
    settle();

    assertThat(storage.reads()).as("what storage was sent of 20,000").isLessThan(1000);
    assertThat(flood.stream().filter(CompletableFuture::isDone).map(this::await))
        .hasSizeGreaterThan(19_000)
        .hasSize(flood.size() - storage.reads())
        .containsOnly("OVERLOADED");
    assertThat(a.cache().count(Count.SHED)).isGreaterThan(19_000);

    storageSpeedsUp.run();
    client.deadline = null;
    client.retry();
    assertThat(client.getAll(keys("q0-", 1000))).map(this::await).containsOnly("absent");
  }

  @Test
  void whileALinksQueueStandsItsNewMissIsRefusedAtOnceButNotAHitOrARetryOrAnothersMiss() {
    committed(client.put("warm", "v"));
    Runnable storageSpeedsUp = a.stores().reads.shut();
    flood(client, "q", 5);
    world.runFor(Duration.ofMillis(400));

    CompletableFuture<String> fresh = client.get("new");
    CompletableFuture<String> hit = client.get("warm");
    CompletableFuture<String> anothers = clientOf(a).get("another");
    client.retry();
    CompletableFuture<String> retried = client.get("retried");
    world.runFor(Duration.ofMillis(10));

    assertThat(fresh).isCompletedWithValue("OVERLOADED");
    assertThat(hit).isCompletedWithValue("v");
    storageSpeedsUp.run();
    assertThat(List.of(retried, anothers)).map(this::await).containsOnly("absent");
  }

  @Test
  void aLightClientWaitsOneRoundBesideAGreedyOne() {
    a.stores().scans.shut();
    a.stores().latency = Duration.ofMillis(10);
    List<CompletableFuture<String>> flood = flood(client, "q", 2);
    settle();

    List<CompletableFuture<String>> light = clientOf(a).getAll(keys("light", 8));
    world.runFor(Duration.ofMillis(20));

    assertThat(light).allMatch(CompletableFuture::isDone).map(this::await).containsOnly("absent");
    assertThat(flood).filteredOn(CompletableFuture::isDone).hasSizeLessThan(1000);
    assertThat(flood).as("a burst is only delayed").map(this::await).containsOnly("absent");
  }

  @Test
  void aStalledGroupShedsNothingOfAnother() {
    a.stores().scans.shut();
    a.owner().showBackup(b.identity());
    a.stores().readsOfSecondGroup = new GatedStores.Gate();
    a.stores().readsOfSecondGroup.shut();

    for (int query = 0; query < 30; query++) {
      String[] keys = keys("q" + query + "-", 400);
      List<CompletableFuture<String>> answers = client.getAll(keys);
      world.runFor(Duration.ofMillis(30));
      for (int i = 0; i < keys.length; i++) {
        if (Key.of(keys[i]).position() >= 0) {
          assertThat(answers.get(i)).isCompletedWithValue("absent");
        }
      }
    }
  }

  @Test
  void aSlowLinkToStorageCostsTimeAndNoReadsOnceAnAnswerHasCome() {
    a.stores().scans.shut();
    a.owner().showBackup(b.identity());
    a.stores().latency = Duration.ofMillis(900);
    client.getAll(keys("first", 20));
    world.runFor(Duration.ofSeconds(1));

    for (int query = 0; query < 5; query++) {
      assertThat(client.getAll(keys("q" + query, 400))).map(this::await).containsOnly("absent");
    }
  }

  @Test
  void aBackupWaitsOutAnElectionButNotACut() {
    b.owner().showBackup(b.identity());
    b.stores().reads.shut();
    CompletableFuture<String> read =
        clientOf(b)
            .read(true, List.of(new RawClient.Ask(Key.of("k"), Version.ABSENT, false)))
            .getFirst()
            .thenApply(RawClient.Answer::text);

    world.runFor(Duration.ofMillis(1900));
    assertThat(read).isNotDone();
    world.runFor(Duration.ofMillis(200));
    assertThat(read).isCompletedWithValue("UNAVAILABLE");
  }

  @Test
  void whatCannotMeetItsDeadlineIsNotSentToStorage() {
    a.stores().scans.shut();
    a.stores().latency = Duration.ofMillis(30);
    client.deadline = in(Duration.ofMillis(75));

    List<String> answers = client.getAll(keys("k", 1000)).stream().map(this::await).toList();

    assertThat(storage.reads()).as("two windows on each loop").isEqualTo(512);
    assertThat(answers).filteredOn("absent"::equals).hasSize(512);
  }

  @Test
  void aRequestThatWasHeldPastItsDeadlineCostsNothing() {
    committed(client.put("hit", "v"));
    client.deadline = in(Duration.ZERO);
    PageRequest page = new PageRequest(Prefix.of("{t}"), null, 10);

    assertThat(client.getAll("hit", "miss")).map(this::await).containsOnly("EXPIRED");
    assertThat(
            await(client.call(new Request.ListKeys(1, false, false, page, client.deadline, null))))
        .isEqualTo(new Reply.Refused(Refusal.EXPIRED, epoch()));
    assertThat(storage.reads()).isZero();
  }

  @Test
  void oneLinkCannotTakeAllTheMemoryForWaitingAndGivesItAllBack() {
    MemoryBudget memory = a.cache().shards().waitingRequests();
    long taken = memory.freeBytes() - (1 << 20);
    memory.tryTake(taken);
    Runnable storageSpeedsUp = a.stores().reads.shut();
    List<CompletableFuture<String>> flood = flood(client, "q", 5);
    settle();
    assertThat(flood).filteredOn(CompletableFuture::isDone).hasSizeGreaterThan(3000);

    List<CompletableFuture<String>> light = clientOf(a).getAll(keys("light", 100));
    settle();
    storageSpeedsUp.run();

    assertThat(light).map(this::await).containsOnly("absent");
    flood.forEach(this::await);
    assertThat(memory.freeBytes()).isEqualTo(1 << 20);
  }

  private Deadline in(Duration time) {
    return new Deadline(a.clock().nanos() + time.toNanos(), Long.MAX_VALUE);
  }

  private static List<CompletableFuture<String>> flood(RawClient from, String name, int queries) {
    return IntStream.range(0, queries)
        .mapToObj(query -> from.getAll(keys(name + query + "-", 1000)))
        .flatMap(List::stream)
        .toList();
  }

  private static String[] keys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toArray(String[]::new);
  }
}
