package dev.rangefence.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.gateway.ReadClause.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Reads clauses side by side in one run of a snapshot, and follows each listing to its end. To read
 * a page's values it must unpack the keys, so it takes room for those first.
 */
final class ClauseReader {
  private record WantedKey(Key key, Consumer<Versioned> taker) {}

  private record WantedPage(Finding.OfPrefix of, ListCursor cursor) {}

  private final Snapshot view;
  private final MemoryPool.Account memory;
  private final ReadRoom room;
  private int keys;
  private long listedBytes;

  private ClauseReader(Snapshot view, int clauses, MemoryPool.Account memory, ReadRoom room) {
    this.view = view;
    this.memory = memory;
    this.room = room;
    this.keys = clauses;
  }

  /** Answers in the clauses' order. */
  static CompletableFuture<List<Finding>> read(
      Snapshot view, List<ReadClause> clauses, MemoryPool.Account memory, ReadRoom room) {
    ClauseReader reader = new ClauseReader(view, clauses.size(), memory, room);
    Finding[] found = new Finding[clauses.size()];
    List<WantedKey> keys = new ArrayList<>();
    List<WantedPage> pages = new ArrayList<>();
    for (int i = 0; i < clauses.size(); i++) {
      ReadClause clause = clauses.get(i);
      if (clause.kind() == Kind.GET) {
        int index = i;
        keys.add(new WantedKey(clause.name(), answer -> found[index] = new Finding.OfKey(answer)));
      } else {
        Finding.OfPrefix listed = new Finding.OfPrefix(clause.kind() == Kind.VALUES);
        found[i] = listed;
        pages.add(new WantedPage(listed, clause.firstPage()));
      }
    }
    return CompletableFuture.allOf(inParts(keys, reader::get), inParts(pages, reader::list))
        .thenApply(_ -> Arrays.asList(found));
  }

  private static <T> CompletableFuture<Void> inParts(
      List<T> all, Function<List<T>, CompletableFuture<Void>> read) {
    return CompletableFuture.allOf(
        partsOf(all).stream().map(read).toArray(CompletableFuture[]::new));
  }

  private static <T> List<List<T>> partsOf(List<T> all) {
    return all.stream()
        .gather(Gatherers.windowFixed(Math.clamp(all.size(), 1, Limits.MAX_KEYS_PER_READ)))
        .toList();
  }

  private CompletableFuture<Void> get(List<WantedKey> wanted) {
    return view.getAllAsync(wanted.stream().map(WantedKey::key).toList())
        .thenAccept(answers -> {
          for (int i = 0; i < wanted.size(); i++) {
            wanted.get(i).taker.accept(answers.get(i));
          }
        });
  }

  /** Ends a read that can never be answered, before its keys are hashed. */
  private void count(List<Listing> pages) {
    keys += pages.stream().mapToInt(Listing::size).sum();
    if (keys > Snapshot.MAX_KEYS) {
      throw new ReadException(Reason.TOO_LARGE, ExactReads.TOO_MANY);
    }
    listedBytes += pages.stream().mapToLong(ReadRoom::unpackedBytes).sum();
    if (!memory.couldEverTake(listedBytes)) {
      throw new BadCommand(ReadRoom.NONE_LEFT);
    }
  }

  private CompletableFuture<Void> list(List<WantedPage> wanted) {
    return view.listAllAsync(wanted.stream().map(WantedPage::cursor).toList())
        .thenCompose(pages -> {
          count(pages);
          List<WantedKey> values = unpack(wanted, pages);
          List<WantedPage> further = new ArrayList<>();
          for (int i = 0; i < wanted.size(); i++) {
            Finding.OfPrefix listed = wanted.get(i).of;
            listed
                .add(pages.get(i))
                .ifPresent(cursor -> further.add(new WantedPage(listed, cursor)));
          }
          CompletableFuture<Void> read = completedFuture(null);
          // In turn, so that the client can tell one read that is too large from too many reads.
          for (List<WantedKey> part : partsOf(values)) {
            read = read.thenCompose(_ -> get(part));
          }
          return further.isEmpty() ? read : read.thenCompose(_ -> inParts(further, this::list));
        });
  }

  /** Gives the keys whose values are wanted. It takes room for all of them, or unpacks none. */
  private List<WantedKey> unpack(List<WantedPage> wanted, List<Listing> pages) {
    int[] valued =
        IntStream.range(0, pages.size()).filter(i -> wanted.get(i).of.wantsValues()).toArray();
    if (!room.tryTake(
        Arrays.stream(valued).mapToObj(pages::get).mapToLong(ReadRoom::unpackedBytes).sum())) {
      throw new BadCommand(ReadRoom.NONE_LEFT);
    }
    List<WantedKey> values = new ArrayList<>();
    for (int i : valued) {
      Consumer<Versioned> taker = wanted.get(i).of::addValue;
      pages.get(i).keys().forEach(key -> values.add(new WantedKey(key, taker)));
    }
    return values;
  }
}
