package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.PageRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Short first pages that a link's loop answers in its frame of hits (R7). */
final class ReadyPagesTest extends Story {
  private static final String GROUPS = "{ada}/group/";
  private static final PageRequest PAGE = new PageRequest(Prefix.of(GROUPS), null, 10);

  private final RawClient reader = clientOf(a);

  @BeforeEach
  void listOnce() {
    committed(client.put(GROUPS + "first", "v"));
    assertThat(list(PAGE).simultaneous()).isFalse();
  }

  @Test
  void aPageThatWasListedBeforeComesInAFrameOfHitsToAnyClient() {
    RawClient.Answer again = await(clientOf(a).list(PAGE, Version.ABSENT, true));

    assertThat(again.simultaneous()).isTrue();
    assertThat(again.leased()).isTrue();
    assertThat(again.text()).endsWith("first");
  }

  @Test
  void aWriteUnderThePrefixEndsThePageThoughNoClientHoldsALease() {
    committed(client.put(GROUPS + "second", "v"));

    assertThat(list(PAGE).text()).endsWith("second");
    assertThat(list(PAGE)).matches(it -> it.simultaneous() && it.text().endsWith("second"));
  }

  @Test
  void aPageIsNotServedOnceItsRangeHasBeenAwayAndComeBack() {
    move(a, b);
    committed(clientOf(b).put(GROUPS + "second", "v"));
    move(b, a);

    assertThat(await(clientOf(a).list(PAGE, Version.ABSENT, false)).text()).endsWith("second");
  }

  @Test
  void aPageIsNotServedUnderALapsedLease() {
    a.owner().setLeaseLeft(Duration.ZERO);
    grant(b);
    committed(clientOf(b).put(GROUPS + "second", "v"));

    assertThat(list(PAGE).text()).endsWith("second");
  }

  @Test
  void aPageAnswersOnlyARequestWithItsOwnLimit() {
    committed(client.put(GROUPS + "second", "v"));
    list(PAGE);

    assertThat(list(new PageRequest(PAGE.prefix(), null, 1)).text()).endsWith("first");
  }

  @Test
  void aFrameWithAPageHasNoWarranty() {
    reader.warrantyNanos = Integer.MAX_VALUE;
    IntStream.range(0, 300).mapToObj(_ -> reader.get("sought")).toList().forEach(this::await);
    await(reader.get(GROUPS + "first"));
    assertThat(reader.lastWarranty).isPositive();

    assertThat(list(PAGE).simultaneous()).isTrue();

    assertThat(reader.lastWarranty).isZero();
  }

  @Test
  void aLongPageIsLeftToItsPrefixsLoop() {
    for (String name : List.of("a", "b", "c", "d", "e", "f", "g", "h", "i")) {
      committed(client.put(GROUPS + name.repeat(480), "v"));
    }
    list(PAGE);

    assertThat(list(PAGE).simultaneous()).isFalse();
  }

  @Test
  void pagesStayWithinTheListingsMemoryAndAHotOneOutlastsTheOthers() {
    Node small = node("small", new CacheSettings(8 << 20, 2, 0));
    move(a, small);
    RawClient lister = clientOf(small);
    await(lister.list(PAGE, Version.ABSENT, false));
    long before = small.cache().stats().memoryBytes();

    for (int tag = 0; tag < 1500; tag++) {
      PageRequest cold = new PageRequest(Prefix.of("{" + tag + "}/"), null, 10);
      await(lister.list(cold, Version.ABSENT, false));
      assertThat(await(lister.list(PAGE, Version.ABSENT, false)).simultaneous()).isTrue();
    }

    assertThat(small.cache().stats().memoryBytes() - before).isBetween(1L << 17, 1L << 18);
    small.cache().checkInvariants();
  }

  private RawClient.Answer list(PageRequest page) {
    return await(reader.list(page, Version.ABSENT, false));
  }
}
