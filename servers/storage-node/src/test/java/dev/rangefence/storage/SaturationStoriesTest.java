package dev.rangefence.storage;

import static dev.rangefence.storage.SimStorage.HOLDER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.Store;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What keeps hits going must not wait behind users' reads, or every hit becomes one of those. */
final class SaturationStoriesTest {
  private static final Key KEY = Key.of("door");
  private static final Interval AT_KEY = Interval.at(KEY.position());
  private static final Duration AT_ONCE = Duration.ofMillis(100);

  private SimStorage storage;
  private Token token;

  /** Reads hold every thread and fill the group's queue, until it sheds even a single one. */
  @BeforeEach
  void saturate(@TempDir Path folder) {
    storage = new SimStorage(7, folder);
    token = storage.up().own();
    storage.diskReads = new CompletableFuture<>();
    List<Key> keys = Collections.nCopies(128, KEY);
    List<CompletableFuture<List<Stamp>>> reads =
        IntStream.range(0, 129).mapToObj(_ -> storage.call(store -> store.stamps(keys))).toList();
    storage.world.runFor(AT_ONCE);
    assertThat(reads).filteredOn(CompletableFuture::isDone).hasSize(1);
    CompletableFuture<?> oneMore = storage.call(store -> store.read(KEY));
    storage.world.runFor(AT_ONCE);
    assertThat(oneMore).isCompletedExceptionally();
  }

  @Test
  void storageVouchesForTheControllers() {
    assertThat(atOnce(store -> store.highestTokenOfGroup(KEY.position())).token()).isEqualTo(token);
    assertThat(atOnce(store -> store.highestTokenOfTablet(KEY.position())).token())
        .isEqualTo(token);
  }

  @Test
  void storageRenewsALease() {
    boolean stands = atOnce(store -> store.isGuardedFor(HOLDER, List.of(AT_KEY)));
    assertThat(stands).isTrue();
  }

  @Test
  void aGuardGoesIn() {
    InstallResult result = atOnce(store -> store.install(AT_KEY, storage.nextToken(), HOLDER));
    assertThat(result).isInstanceOf(InstallResult.Covered.class);
  }

  private <T> T atOnce(Function<Store, CompletableFuture<T>> call) {
    CompletableFuture<T> answer = storage.call(call);
    storage.world.runFor(AT_ONCE);
    assertThat(answer).isCompleted();
    return answer.join();
  }
}
