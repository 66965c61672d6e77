package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.client.WriteOutcome.Committed;
import dev.rangefence.client.WriteOutcome.Conflict;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Absence;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Request;
import dev.rangefence.store.replicated.StorageMessage;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A first grant rests on a read that found nothing. It must not undo a revocation by delete. */
class AbsenceStoriesTest extends WriteStory {
  private static final Key NEW = Key.of("{acl:alice}:report");

  enum Source {
    MISS,
    HIT,
    LEASED_COPY,
    BACKUP
  }

  @BeforeEach
  void placeTheKey() {
    move(NEW, OWNER);
  }

  private Version read() {
    Versioned answer = world.await(app.getAsync(NEW));
    assertThat(answer).isEqualTo(Versioned.ABSENT);
    return answer.version();
  }

  private Version readFrom(Source source) {
    return switch (source) {
      case MISS -> read();
      case HIT -> {
        world.await(other.getAsync(NEW));
        long hits = count(OWNER, Count.HITS);
        Version seen = read();
        assertThat(count(OWNER, Count.HITS)).isGreaterThan(hits);
        yield seen;
      }
      case LEASED_COPY -> {
        for (int i = 0; i < 20; i++) {
          read();
        }
        long local = app.stats().local();
        Version seen = read();
        assertThat(app.stats().local()).isGreaterThan(local);
        yield seen;
      }
      case BACKUP -> {
        world.wires().holdAt("app", OWNER, Request.Read.class::isInstance);
        Version seen = read();
        assertThat(app.stats().throughBackup()).isPositive();
        world.wires().heal();
        yield seen;
      }
    };
  }

  /** By another client, which got the version as a number. */
  private WriteOutcome grant(Version seen) {
    Condition unchanged = Condition.ifVersion(Version.decode(seen.encode()));
    return world.await(other.write(NEW, Bytes.utf8("editor"), unchanged));
  }

  private void revoke() {
    world.await(other.deleteAsync(NEW));
  }

  @ParameterizedTest
  @EnumSource
  void aRepeatedFirstGrantFailsAndANewOneSucceeds(Source source) {
    for (int life = 0; life < 2; life++) {
      Version seen = readFrom(source);
      assertThat(grant(seen)).isInstanceOf(Committed.class);
      revoke();

      assertThat(grant(seen)).isEqualTo(new Conflict(Version.ABSENT));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aLateFirstGrantFailsAfterADeleteThatFoundNothing(Source source) {
    Version seen = readFrom(source);
    revoke();

    assertThat(grant(seen)).isInstanceOf(Conflict.class);
    assertThat(world.await(other.write(NEW, Bytes.EMPTY, Condition.ifAbsent())))
        .isInstanceOf(Committed.class);
  }

  @Test
  void aMoveDoesNotHideTheDelete() {
    Version seen = read();
    revoke();
    move(NEW, "cache-2");
    world.runFor(ofSeconds(30));

    assertThat(grant(seen)).isInstanceOf(Conflict.class);
    assertThat(grant(read())).isInstanceOf(Committed.class);
  }

  @Test
  void anAbsenceFromAnEarlierClusterWithHigherTokensDoesNotHold() {
    Token ours = world.await(other.deleteAsync(NEW)).token();

    assertThat(grant(Absence.upTo(Version.of(ours.next(), 0)))).isInstanceOf(Conflict.class);
    assertThat(grant(Version.decode(Long.MIN_VALUE))).isInstanceOf(Conflict.class);
    assertThat(grant(read())).isInstanceOf(Committed.class);
  }

  @Test
  void writesOfOtherKeysDoNotCount() {
    Version seen = read();
    Key neighbour = Key.of("{acl:alice}:other");
    world.await(other.putAsync(neighbour, Bytes.EMPTY));
    world.await(other.deleteAsync(neighbour));

    assertThat(grant(seen)).isInstanceOf(Committed.class);
  }

  @Test
  void aBatchChecksEachAbsenceInItsOwnWay() {
    Key neighbour = Key.of("{acl:alice}:other");
    Version seen = read();
    world.await(other.deleteAsync(neighbour));
    Batch batch =
        new Batch().check(neighbour, Condition.ifAbsent()).check(NEW, Condition.ifVersion(seen));
    assertThat(world.await(app.write(batch))).isInstanceOf(BatchOutcome.Committed.class);

    revoke();
    assertThat(world.await(app.write(batch)))
        .isEqualTo(new BatchOutcome.Conflict(NEW, Version.ABSENT));
  }

  @Test
  void theVersionInAConflictIsOfOneAbsenceToo() {
    Version seen = ((Conflict) grant(new Version(1))).current();
    assertThat(grant(seen)).isInstanceOf(Committed.class);
    revoke();

    assertThat(grant(seen)).isInstanceOf(Conflict.class);
  }

  @Test
  void aReadBesideADeleteThatFindsNothingDoesNotCoverIt() {
    read();
    world
        .wires()
        .holdAt(
            OWNER,
            "storage-*",
            message ->
                message instanceof StorageMessage.ToGroup call
                    && call.request() instanceof StorageMessage.Apply);
    CompletableFuture<?> revocation = other.deleteAsync(NEW);
    world.runFor(ofMillis(5));
    Version seen = read();
    assertThat(revocation).isNotDone();
    assertThat(app.stats().throughBackup()).isZero();
    world.wires().heal();
    world.await(revocation);

    assertThat(grant(seen)).isInstanceOf(Conflict.class);
  }

  @Test
  void aReadBesideTheKeysFirstWriteDoesNotCoverItsDelete() {
    world.wires().hold(OWNER, "storage-*");
    CompletableFuture<?> first = other.putAsync(NEW, Bytes.EMPTY);
    world.runFor(ofMillis(5));
    Version seen = read();
    world.wires().heal();
    world.await(first);
    revoke();

    assertThat(grant(seen)).isInstanceOf(Conflict.class);
  }
}
