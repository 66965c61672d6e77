package dev.rangefence.storage.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class FloorlessTokensTest {
  private static final List<Interval> TABLETS = List.of(Interval.ALL);

  private final List<CompletableFuture<Map<Interval, Token>>> scans = new ArrayList<>();
  private final FloorlessTokens tokens =
      new FloorlessTokens(_ -> {
        scans.add(new CompletableFuture<>());
        return scans.getLast();
      });

  @Test
  void aScanThatOutlastsManyQuestionsAnswersTheNext() {
    for (int asked = 0; asked < 10; asked++) {
      assertThat(tokens.highestIn(TABLETS, 1)).isNull();
    }
    scans.getFirst().complete(Map.of(Interval.ALL, new Token(7)));

    assertThat(tokens.highestIn(TABLETS, 1)).isEqualTo(new Token(7));
    assertThat(scans).hasSize(1);
  }

  @Test
  void aScanFromBeforeALaterLossCountsForNothing() {
    assertThat(tokens.highestIn(TABLETS, 1)).isNull();
    assertThat(tokens.highestIn(TABLETS, 2)).isNull();
    scans.getFirst().complete(Map.of(Interval.ALL, new Token(7)));

    assertThat(tokens.highestIn(TABLETS, 2)).isNull();
    scans.getLast().complete(Map.of(Interval.ALL, new Token(9)));
    assertThat(tokens.highestIn(TABLETS, 2)).isEqualTo(new Token(9));
  }
}
