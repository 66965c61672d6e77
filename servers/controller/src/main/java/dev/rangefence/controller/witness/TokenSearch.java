package dev.rangefence.controller.witness;

import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Doubts;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.store.HighestToken;
import dev.rangefence.store.Store;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks all of storage's groups at once for a token that these controllers did not put there (I4).
 * Each answer names the tablets that it speaks for, so neither an old route nor a tablet that moves
 * can make it count for any other position. On the store's loop.
 */
final class TokenSearch {
  /**
   * @param highest the highest token in any answer
   * @param foreign whether a token is above the last one issued, or above its position's limit
   * @param silent the positions that no answer spoke for
   */
  record Findings(Token highest, boolean foreign, List<Interval> silent) {
    boolean isComplete() {
      return silent.isEmpty();
    }
  }

  private final Store store;
  private final ControllerState state;
  private final boolean endsEarly;
  private final IntervalMap<Boolean> answered = new IntervalMap<>();
  private final CompletableFuture<Findings> done = new CompletableFuture<>();
  private Token highest = Token.NONE;
  private boolean foreign;
  private @Nullable Throwable failure;

  private TokenSearch(Store store, ControllerState state, boolean endsEarly) {
    this.store = store;
    this.state = state;
    this.endsEarly = endsEarly;
  }

  /**
   * Fails if no group answers.
   *
   * @param endsEarly whether to stop at the first foreign token, with no wait for silent groups
   */
  static CompletableFuture<Findings> run(Store store, ControllerState state, boolean endsEarly) {
    TokenSearch search = new TokenSearch(store, state, endsEarly);
    search.ask(List.of(Interval.ALL)).thenRun(search::finish);
    return search.done;
  }

  private CompletableFuture<Void> ask(List<Interval> intervals) {
    return allOf(store.byGroup(intervals).stream().map(this::askGroup));
  }

  private CompletableFuture<Void> askGroup(List<Interval> share) {
    return store
        .highestTokenOfGroup(share.getFirst().first())
        .thenCompose(this::note)
        .thenCompose(_ -> ask(share.stream().flatMap(i -> answered.gaps(i).stream()).toList()))
        .exceptionally(cause -> {
          failure = cause;
          return null;
        });
  }

  /**
   * A group's token may be another tablet's, which arrived with tokens that were rightly issued.
   */
  private CompletableFuture<Void> note(HighestToken found) {
    Token token = found.token();
    Doubts doubts = state.doubts();
    List<Interval> suspect =
        found.tablets().stream().filter(tablet -> doubts.isAboveLimit(tablet, token)).toList();
    boolean alone = found.tablets().size() == 1;
    highest = highest.max(token);
    foreign |=
        token.isAbove(state.lastToken()) || (alone && !suspect.isEmpty() && !doubts.isFloor(token));
    List<Interval> unclear = alone || foreign ? List.of() : suspect;
    found.tablets().stream()
        .filter(tablet -> !unclear.contains(tablet))
        .forEach(tablet -> answered.put(tablet, true));
    if (foreign && endsEarly) {
      finish();
    }
    return allOf(
        unclear.stream()
            .map(tablet -> store.highestTokenOfTablet(tablet.first()).thenCompose(this::note)));
  }

  private void finish() {
    if (answered.isEmpty() && failure != null) {
      done.completeExceptionally(failure);
    } else {
      done.complete(new Findings(highest, foreign, answered.gaps(Interval.ALL)));
    }
  }

  private static CompletableFuture<Void> allOf(Stream<CompletableFuture<Void>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
  }
}
