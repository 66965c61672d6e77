package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.keys.reads.Hits;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Absence;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** C12: an absence's bound covers no delete that lands within the time that it is given for. */
final class AbsenceBoundsTest extends Story {
  private static final Key KEY = Key.of("k");

  private Version read() {
    Request read = new Request.Read(epoch(), false, new AskBatch(1).add(KEY, 0, false));
    return Version.decode(((Reply.Answers) await(client.call(read))).answers().encodedVersion(0));
  }

  private CompletableFuture<CacheMessage> heldDelete() {
    storage.holdWrites();
    CompletableFuture<CacheMessage> delete = client.put("k", null);
    settle();
    return delete;
  }

  private long sinceNanos() {
    try (Hits hits = a.cache().shared().hits()) {
      return hits.sinceNanos(KEY.position(), hits.locate(KEY));
    }
  }

  private Version hit(long sinceNanos) {
    try (Hits hits = a.cache().shared().hits()) {
      return Version.decode(hits.absence(KEY, sinceNanos));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readersBesideADeleteDoNotCoverIt(boolean cached) {
    Version earlier = committed(client.put("other", null));
    if (cached) {
      read();
    }
    CompletableFuture<CacheMessage> delete = heldDelete();
    List<Version> seen = List.of(read(), read());
    storage.releaseWrites();
    Version deleted = committed(delete);

    assertThat(seen).allMatch(it -> Absence.lasts(it, earlier) && !Absence.lasts(it, deleted));
    assertThat(Absence.lasts(read(), deleted)).isTrue();
  }

  @Test
  void aReaderThatSawAValueGoCoversTheDelete() {
    committed(client.put("k", "v"));
    Runnable letReplyReturn = a.stores().writes.shut();
    CompletableFuture<CacheMessage> delete = client.put("k", null);
    settle();
    Version seen = read();
    letReplyReturn.run();

    assertThat(Absence.lasts(seen, committed(delete))).isTrue();
  }

  @Test
  void theAbsenceAfterADeleteIsNoOlderThanThatDelete() {
    CompletableFuture<CacheMessage> delete = heldDelete();
    read();
    world.runFor(Duration.ofMillis(100));
    long beforeNanos = a.clock().nanos();
    storage.releaseWrites();
    committed(delete);

    assertThat(sinceNanos() - beforeNanos).isNotNegative();
  }

  @Test
  void aHitJustAfterADeleteGotItsVersionDoesNotCoverIt() {
    read();
    long sinceNanos = sinceNanos();
    List<Version> seen = new ArrayList<>();
    a.owner().afterVersion = () -> seen.add(hit(sinceNanos));

    Version deleted = committed(client.put("k", null));

    assertThat(seen).singleElement().matches(it -> !Absence.lasts(it, deleted));
  }

  @Test
  void aHitWhoseThreadSleptThroughADeleteDoesNotCoverIt() {
    read();
    long sinceNanos = sinceNanos();
    Version deleted = committed(client.put("k", null));

    assertThat(Absence.lasts(hit(sinceNanos), deleted)).isFalse();
    assertThat(Absence.lasts(hit(sinceNanos()), deleted)).isTrue();
  }
}
