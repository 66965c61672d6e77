package dev.rangefence.cache;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.memory.Entries;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How old a server says that its answers are: never more than is true, and not needlessly less. */
class AgesTest extends Story {
  private static final Duration WAIT = ofSeconds(1);

  private RawClient.Answer ask(RawClient asker, boolean deputy, String key) {
    RawClient.Ask ask = new RawClient.Ask(Key.of(key), Version.ABSENT, false);
    return await(asker.read(deputy, List.of(ask)).getFirst());
  }

  /** A tenth is taken off, and a hand-over takes another. */
  private static void assertAbout(Duration truth, RawClient.Answer answer) {
    assertThat(answer.age())
        .isBetween(truth.multipliedBy(8).dividedBy(10), truth.multipliedBy(92).dividedBy(100));
  }

  private static void assertYoung(RawClient.Answer answer) {
    assertThat(answer.age()).isLessThan(ofMillis(50));
  }

  @Test
  void aHitIsAsOldAsItsCommitAndItsFrameIsOfOneInstant() {
    world.runFor(WAIT);
    committed(client.put("k", "v"));
    world.runFor(WAIT);

    assertAbout(WAIT, ask(client, false, "k"));
    assertThat(ask(client, false, "k").simultaneous()).isTrue();
  }

  @Test
  void aMissIsAsOldAsTheGuardAndSoIsAKeyThatStorageDidNotList() {
    seed("k", "v");
    world.runFor(WAIT);

    assertAbout(WAIT, ask(client, false, "k"));
    assertAbout(WAIT, ask(client, false, "none"));
    world.runFor(WAIT);
    RawClient.Answer unlisted = ask(client, false, "never asked for");
    assertThat(unlisted.simultaneous()).as("a hit").isTrue();
    assertAbout(WAIT.multipliedBy(2), unlisted);
  }

  @Test
  void aFillThatReturnsAfterTheLeaseHasLapsedIsYoung() {
    world.runFor(WAIT);
    seed("k", "written by the next owner");
    Runnable letFillReturn = a.stores().reads.shut();
    client.get("k");
    settle();
    a.owner().setLeaseLeft(Duration.ZERO);
    letFillReturn.run();
    settle();

    assertYoung(ask(client, false, "k"));
  }

  @Test
  void aMissOnAKeyThatWasJustWrittenAndEvictedIsYoung() {
    world.runFor(WAIT);
    committed(client.put("k", "v"));
    Key key = Key.of("k");
    Entries entries = a.cache().shared().entries();
    entries.partition(entries.partitionOf(key.position())).remove(key);

    assertYoung(ask(client, false, "k"));
  }

  @Test
  void aValueKeepsItsAgeThroughAMoveButAnAbsenceDoesNot() {
    committed(client.put("kept", "v"));
    committed(client.put("flickers", null));
    world.runFor(WAIT);
    b.owner().dataPath().prefetch(Interval.ALL, a.identity(), () -> {});
    settle();
    committed(client.put("flickers", "for a moment"));
    committed(client.put("flickers", null));
    move(a, b);

    assertThat(ask(clientOf(b), false, "kept").age()).isBetween(ofMillis(800), WAIT);
    assertYoung(ask(clientOf(b), false, "flickers"));
    assertThat(b.cache().count(Count.STORAGE_READS)).as("both came by the hand-over").isZero();
  }

  @Test
  void aDeputyCountsFromWhenItFirstSawTheSameValueOrTheSameAbsence() {
    committed(client.put("k", "v"));
    RawClient ofB = clientOf(b);
    for (String key : List.of("k", "none", "none", "flickers", "flickers")) {
      assertYoung(ask(ofB, true, key));
    }
    world.runFor(WAIT);
    committed(client.put("flickers", "for a moment"));
    committed(client.put("flickers", null));

    assertAbout(WAIT, ask(ofB, true, "k"));
    assertAbout(WAIT, ask(ofB, true, "none"));
    assertYoung(ask(ofB, true, "flickers"));
  }

  @Test
  void aRequestOfALaterReleaseIsRefusedAndTheLinkGoesOn() {
    assertThat(await(client.call(new Request.Unsupported())))
        .isEqualTo(new Reply.Refused(Refusal.UNSUPPORTED, epoch()));
    assertThat(await(client.get("k"))).isEqualTo("absent");
  }
}
