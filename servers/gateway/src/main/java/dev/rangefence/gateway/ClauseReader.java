package dev.rangefence.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.Snapshot;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.gateway.ReadClause.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Reads clauses side by side in one run of a snapshot, and follows each listing to its end. */
final class ClauseReader {
  private record WantedKey(int index, Key key) {}

  private record WantedPage(Finding.OfPrefix of, ListCursor cursor) {}

  private final Snapshot view;
  private final Finding[] found;
  private final AtomicInteger keys;
  private final AtomicLong unpackedBytes = new AtomicLong();
  private final MemoryPool.Account memory;

  private ClauseReader(Snapshot view, int clauses, MemoryPool.Account memory) {
    this.memory = memory;
    this.view = view;
    this.found = new Finding[clauses];
    this.keys = new AtomicInteger(clauses);
  }

  /** Answers in the clauses' order. */
  static CompletableFuture<List<Finding>> read(
      Snapshot view, List<ReadClause> clauses, MemoryPool.Account memory) {
    ClauseReader reader = new ClauseReader(view, clauses.size(), memory);
    List<WantedKey> keys = new ArrayList<>();
    List<WantedPage> pages = new ArrayList<>();
    for (int i = 0; i < clauses.size(); i++) {
      ReadClause clause = clauses.get(i);
      if (clause.kind() == Kind.GET) {
        keys.add(new WantedKey(i, clause.name()));
      } else {
        Finding.OfPrefix listed = new Finding.OfPrefix(clause.kind() == Kind.VALUES);
        reader.found[i] = listed;
        pages.add(new WantedPage(listed, clause.firstPage()));
      }
    }
    return CompletableFuture.allOf(inParts(keys, reader::get), inParts(pages, reader::list))
        .thenApply(_ -> Arrays.asList(reader.found));
  }

  private static <T> CompletableFuture<Void> inParts(
      List<T> all, Function<List<T>, CompletableFuture<Void>> read) {
    return CompletableFuture.allOf(
        all.stream()
            .gather(Gatherers.windowFixed(Math.clamp(all.size(), 1, Limits.MAX_KEYS_PER_READ)))
            .map(read)
            .toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<Void> get(List<WantedKey> wanted) {
    return view.getAllAsync(wanted.stream().map(WantedKey::key).toList())
        .thenAccept(answers -> {
          for (int i = 0; i < wanted.size(); i++) {
            found[wanted.get(i).index] = new Finding.OfKey(answers.get(i));
          }
        });
  }

  /** Ends a read that can never be answered, before its keys are hashed. */
  private void count(List<Listing> pages) {
    if (keys.addAndGet(pages.stream().mapToInt(Listing::size).sum()) > Snapshot.MAX_KEYS) {
      throw new ReadException(Reason.TOO_LARGE, ExactReads.TOO_MANY);
    }
    long bytes = pages.stream().mapToLong(ReadRoom::unpackedBytes).sum();
    if (!memory.couldEverTake(unpackedBytes.addAndGet(bytes))) {
      throw new BadCommand(ReadRoom.NONE_LEFT);
    }
  }

  private CompletableFuture<Void> list(List<WantedPage> wanted) {
    return view.listAllAsync(wanted.stream().map(WantedPage::cursor).toList())
        .thenCompose(pages -> {
          count(pages);
          List<WantedPage> further = new ArrayList<>();
          for (int i = 0; i < wanted.size(); i++) {
            Finding.OfPrefix listed = wanted.get(i).of;
            listed
                .add(pages.get(i))
                .ifPresent(cursor -> further.add(new WantedPage(listed, cursor)));
          }
          return further.isEmpty() ? completedFuture(null) : inParts(further, this::list);
        });
  }
}
