package dev.rangefence.storage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.store.Page;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.Stored;
import dev.rangefence.store.replicated.StorageMessage;
import dev.rangefence.store.replicated.StorageMessage.ToGroup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cache server's misses, on their way through a store and a group's queue. */
final class ReadQueueStoriesTest {
  private static final Duration AT_ONCE = ofMillis(50);
  private static final Duration PATIENT = ofSeconds(5);

  /** More than the reading threads take at a time. */
  private static final int BACKLOG = 200;

  private final List<StorageMessage.Request> sent = new ArrayList<>();
  private SimStorage storage;
  private Token token;

  @BeforeEach
  void start(@TempDir Path folder) {
    storage = new SimStorage(7, folder);
    token = storage.up().own();
    storage.world.await(miss(0, PATIENT));
    storage.world.runFor(ofSeconds(1));
    storage.world.wires().onNext(this::note, () -> {});
  }

  private boolean note(Object message) {
    if (message instanceof ToGroup(_, StorageMessage.Request request)) {
      sent.add(request);
    }
    return false;
  }

  /** They share a tag, and so a group. */
  private static Key key(int number) {
    return Key.of("{door}" + number);
  }

  private CompletableFuture<Stored> miss(int number, Duration wanted) {
    return storage.call(store -> store.readByLease(key(number), wanted.toNanos()));
  }

  private List<CompletableFuture<Stored>> misses(int count) {
    return IntStream.range(0, count).mapToObj(number -> miss(number, PATIENT)).toList();
  }

  private List<CompletableFuture<Stored>> backlogBehindAStalledDisk() {
    storage.diskReads = new CompletableFuture<>();
    List<CompletableFuture<Stored>> backlog = misses(BACKLOG);
    storage.world.runFor(AT_ONCE);
    return backlog;
  }

  private static boolean isRefused(CompletableFuture<?> read) {
    return read.isCompletedExceptionally()
        && read.exceptionNow() instanceof StoreUnavailable why
        && why.isOverloaded();
  }

  private List<Stored> write(int count, int bytes) {
    List<Stored> written = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Key key = key(i);
      Stored stored = new Stored(Version.of(token, i + 1), Bytes.utf8("v".repeat(bytes + i)));
      storage.await(store -> store.write(key, stored.version(), stored.value()));
      written.add(stored);
    }
    storage.world.runFor(ofSeconds(1));
    sent.clear();
    return written;
  }

  @Test
  void missesShareMessages() {
    List<Stored> written = write(32, 10);

    assertThat(misses(32)).map(storage.world::await).isEqualTo(written);
    assertThat(sent).hasSize(2);
  }

  @Test
  void valuesThatDoNotFitInOneReplyAreAskedForAlone() {
    List<Stored> written = write(5, Page.TARGET_BYTES / 2);

    assertThat(misses(5)).map(storage.world::await).isEqualTo(written);
    assertThat(sent).filteredOn(StorageMessage.Read.class::isInstance).hasSize(3);
  }

  @Test
  void aNodeOfTheLastReleaseIsSentOnlyWhatItKnows() {
    List<Stored> written = write(20, 10);
    storage.processes.values().forEach(node -> node.stopServing(StorageMessage.READS));
    storage.restartCache();

    for (int round = 0; round < 10; round++) {
      assertThat(misses(20)).map(storage.world::await).isEqualTo(written);
      storage.world.runFor(ofSeconds(1));
    }
    assertThat(sent).noneMatch(StorageMessage.ReadEach.class::isInstance);
  }

  @Test
  void aMissIsRefusedAtOnceWhileTheQueueStands() {
    List<CompletableFuture<Stored>> backlog = backlogBehindAStalledDisk();
    storage.world.runFor(ofMillis(550));
    CompletableFuture<Stored> late = miss(0, PATIENT);
    storage.world.runFor(AT_ONCE);
    assertThat(late).matches(ReadQueueStoriesTest::isRefused);

    storage.diskReads.complete(null);
    assertThat(backlog).map(storage.world::await).containsOnly(Stored.ABSENT);
  }

  @Test
  void aMissWhoseReaderHasLeftGivesWayInTheQueue() {
    backlogBehindAStalledDisk();
    CompletableFuture<Stored> hasty = miss(0, ofMillis(100));
    storage.world.runFor(AT_ONCE);
    CompletableFuture<Stored> patient = miss(1, PATIENT);
    storage.world.runFor(ofMillis(600));

    storage.diskReads.complete(null);
    assertThat(storage.world.await(patient)).isEqualTo(Stored.ABSENT);
    assertThat(hasty).matches(ReadQueueStoriesTest::isRefused);
  }

  @Test
  void aLeaderThatRefusesIsNotSearchedForAndItsLateAnswersCount() {
    List<CompletableFuture<Stored>> backlog = backlogBehindAStalledDisk();
    storage.world.runFor(ofMillis(550));
    for (int tenth = 0; tenth < 30; tenth++) {
      CompletableFuture<Stored> refused = miss(0, PATIENT);
      storage.world.runUntil(() -> isRefused(refused), AT_ONCE);
      if (tenth == 0) {
        sent.clear();
      }
      storage.world.runFor(ofMillis(100));
    }
    assertThat(sent).noneMatch(StorageMessage.WhoLeads.class::isInstance);

    storage.diskReads.complete(null);
    storage.world.runFor(AT_ONCE);
    assertThat(backlog)
        .as("the eight messages that had threads")
        .filteredOn(read -> read.state() == Future.State.SUCCESS)
        .hasSizeGreaterThan(7 * 16);
  }
}
