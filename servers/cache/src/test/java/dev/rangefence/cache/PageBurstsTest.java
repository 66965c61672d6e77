package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Prefix;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.PageRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One client asks for hundreds of pages of 400 KB at once. */
final class PageBurstsTest extends Story {
  private static final PageRequest PAGE = new PageRequest(Prefix.of("{t}/p/"), null, 100);
  private static final int BURST = 500;

  @BeforeEach
  void fillThePage() {
    for (int i = 0; i < PAGE.limit(); i++) {
      seed("{t}/p/" + i + "k".repeat(4000), "v");
    }
  }

  private long pagesFromMemory() {
    return a.cache().count(Count.LISTING_HITS);
  }

  @Test
  void noPagesAreMadeForAClientThatHasLeft() {
    await(client.list(PAGE, 1).getFirst());

    client.list(PAGE, BURST);
    world.runUntil(() -> pagesFromMemory() > 0, Duration.ofSeconds(1));
    client.close();
    settle();

    assertThat(pagesFromMemory()).isLessThan(BURST / 2);
  }

  @Test
  void noPagesAreMadeForAReadWhoseTimeIsUp() {
    await(client.list(PAGE, 1).getFirst());
    client.timeoutMillis = 1;

    assertThat(await(client.list(PAGE, BURST).getLast()).text())
        .hasSizeLessThan(99)
        .isEqualTo("OVERLOADED");
  }

  @Test
  void writesAndOtherClientsPagesPassABurst() {
    RawClient other = clientOf(a);
    await(other.list(PAGE, 1).getFirst());
    client.list(PAGE, BURST);
    world.runUntil(() -> pagesFromMemory() > 0, Duration.ofSeconds(1));

    await(CompletableFuture.allOf(other.put("{t}/other", "v"), other.list(PAGE, 1).getFirst()));

    assertThat(pagesFromMemory()).isLessThan(BURST / 2);
  }

  @Test
  void aFetchDoesNotAnswerAnyNumberOfReadersAtOnce() {
    var pages = client.list(PAGE, BURST);
    Runnable letGo = a.stores().lists.shut();
    settle();
    letGo.run();

    assertThat(await(pages.getFirst()).text()).contains("kkkk");
    assertThat(await(pages.get(90)).text()).hasSizeLessThan(99).isEqualTo("OVERLOADED");
  }
}
