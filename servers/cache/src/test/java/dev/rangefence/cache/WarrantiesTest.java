package dev.rangefence.cache;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.protocol.CacheMessage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The server's side of S8. */
final class WarrantiesTest extends Story {
  private final RawClient reader = clientOf(a);

  @BeforeEach
  void askOftenForTheLongestTerm() {
    committed(client.put("k", "old"));
    committed(client.put("other", "old"));
    reader.warrantyNanos = Integer.MAX_VALUE;
    IntStream.range(0, 300).mapToObj(_ -> reader.get("sought")).toList().forEach(this::await);
  }

  @Test
  void aServerThatIsSeldomAskedGivesNone() {
    world.runFor(ofMillis(300));

    assertThat(warrantyOf("k")).isZero();
  }

  private Duration warrantyOf(String... keys) {
    reader.getAll(keys).forEach(this::await);
    return reader.lastWarranty;
  }

  @Test
  void aWriteOutwaitsTheWarrantyOfItsKeyAndNoOther() {
    assertThat(warrantyOf("k")).isBetween(ofMillis(89), ofMillis(90));

    CompletableFuture<CacheMessage> write = client.put("k", "new");
    CompletableFuture<CacheMessage> unread = client.put("other", "new");
    world.runFor(ofMillis(85));
    assertThat(stored("k")).isEqualTo("old");
    assertThat(unread).isDone();

    world.runFor(ofMillis(30));
    assertThat(write).isDone();
  }

  @Test
  void readersCannotProlongTheWaitOfAWrite() {
    warrantyOf("k");
    CompletableFuture<CacheMessage> write = client.put("k", "new");
    world.runFor(ofMillis(60));

    assertThat(warrantyOf("other", "k")).isBetween(ofMillis(20), ofMillis(40));
    world.runFor(ofMillis(55));
    assertThat(write).isDone();
    assertThat(warrantyOf("k")).isGreaterThan(ofMillis(80));
  }

  @Test
  void aReleaseStopsWarrantiesAndOutwaitsThem() {
    warrantyOf("k");

    CompletableFuture<Void> recalled = a.owner().beginRelease();
    assertThat(warrantyOf("other")).isZero();
    world.runFor(ofMillis(60));
    assertThat(recalled).isNotDone();

    world.runFor(ofMillis(50));
    assertThat(recalled).isDone();
  }

  @Test
  void aWarrantyEndsWithTheServersLease() {
    a.owner().setLeaseLeft(ofMillis(10));

    assertThat(warrantyOf("k")).isEqualTo(ofMillis(9));
  }
}
