package dev.rangefence.storage.group;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The highest tokens in the records of tablets that have lost their floors (G6). Reading a tablet
 * may take far longer than a caller waits, so each is read once, aside. It takes no changes until
 * it has a floor again. One loop only.
 */
final class FloorlessTokens {
  private final Function<List<Interval>, CompletableFuture<Map<Interval, Token>>> scan;
  private Map<Interval, Token> found = new HashMap<>();
  private long loss;
  private boolean scanning;

  FloorlessTokens(Function<List<Interval>, CompletableFuture<Map<Interval, Token>>> scan) {
    this.scan = scan;
  }

  /**
   * The highest token in {@code tablets}, or null while they are still being read.
   *
   * @param latestLoss changes whenever a tablet loses its floor, or arrives without one
   */
  @Nullable Token highestIn(List<Interval> tablets, long latestLoss) {
    if (latestLoss != loss) {
      loss = latestLoss;
      found = new HashMap<>();
    }
    Map<Interval, Token> known = found;
    List<Interval> unread = tablets.stream().filter(tablet -> !known.containsKey(tablet)).toList();
    if (unread.isEmpty()) {
      return tablets.stream().map(known::get).reduce(Token.NONE, Token::max);
    }
    if (!scanning) {
      scanning = true;
      scan.apply(unread).thenAccept(known::putAll).whenComplete((_, _) -> scanning = false);
    }
    return null;
  }
}
