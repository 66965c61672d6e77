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
import java.util.stream.Gatherers;

/**
 * Reads clauses side by side in one run of a snapshot, and follows each listing to its end. It then
 * reads all listed values in one step. For that it must unpack the keys, so it takes room first.
 */
final class ClauseReader {
  private record WantedKey(Key key, Consumer<Versioned> taker) {}

  private record WantedPage(Finding.OfPrefix of, ListCursor cursor) {}

  private record WantedValues(Listing page, Consumer<Versioned> taker) {}

  private final Snapshot view;
  private final MemoryPool.Account memory;
  private final ReadRoom room;
  private final Conversation from;
  private final List<WantedValues> valued = new ArrayList<>();
  private int keys;
  private long listedBytes;
  private long valueBytes;

  private ClauseReader(Snapshot view, int clauses, Conversation from, ReadRoom room) {
    this.view = view;
    this.memory = from.memory();
    this.from = from;
    this.room = room;
    this.keys = clauses;
  }

  /** Answers in the clauses' order. */
  static CompletableFuture<List<Finding>> read(
      Snapshot view, List<ReadClause> clauses, Conversation from, ReadRoom room) {
    ClauseReader reader = new ClauseReader(view, clauses.size(), from, room);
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
    return CompletableFuture.allOf(reader.get(keys), reader.listInParts(pages))
        .thenCompose(_ -> reader.get(reader.unpack()))
        .thenCompose(_ -> from.awaitTurn(Turns.costOf(reader.keys, reader.bytes())))
        .thenApply(_ -> Arrays.asList(found));
  }

  /** What the reply will hash or unpack. */
  private long bytes() {
    return listedBytes + valueBytes;
  }

  private CompletableFuture<Void> listInParts(List<WantedPage> all) {
    return CompletableFuture.allOf(
        all.stream()
            .gather(Gatherers.windowFixed(Math.clamp(all.size(), 1, Limits.MAX_KEYS_PER_READ)))
            .map(this::list)
            .toArray(CompletableFuture[]::new));
  }

  /** In one step, so that the client can tell one read that is too large from too many reads. */
  private CompletableFuture<Void> get(List<WantedKey> wanted) {
    if (wanted.isEmpty()) {
      return completedFuture(null);
    }
    return view.getAllAsync(wanted.stream().map(WantedKey::key).toList())
        .thenAccept(answers -> {
          for (int i = 0; i < wanted.size(); i++) {
            wanted.get(i).taker.accept(answers.get(i));
            valueBytes += answers.get(i).length();
          }
        });
  }

  /** Ends a read that can never be answered, before its keys are hashed. */
  private CompletableFuture<List<Listing>> countAndAwaitTurn(List<Listing> pages) {
    int listed = pages.stream().mapToInt(Listing::size).sum();
    keys += listed;
    if (keys > Snapshot.MAX_KEYS) {
      throw new ReadException(Reason.TOO_LARGE, ExactReads.TOO_MANY);
    }
    long bytes = pages.stream().mapToLong(ReadRoom::unpackedBytes).sum();
    listedBytes += bytes;
    if (!memory.couldEverTake(listedBytes)) {
      throw new BadCommand(ReadRoom.NONE_LEFT);
    }
    return from.awaitTurn(Turns.costOf(listed, bytes)).thenApply(_ -> pages);
  }

  private CompletableFuture<Void> list(List<WantedPage> wanted) {
    return view.listPagesAsync(wanted.stream().map(WantedPage::cursor).toList())
        .thenCompose(this::countAndAwaitTurn)
        .thenCompose(pages -> {
          List<WantedPage> further = new ArrayList<>();
          for (int i = 0; i < wanted.size(); i++) {
            Finding.OfPrefix listed = wanted.get(i).of;
            if (listed.wantsValues()) {
              valued.add(new WantedValues(pages.get(i), listed::addValue));
            }
            listed
                .add(pages.get(i))
                .ifPresent(cursor -> further.add(new WantedPage(listed, cursor)));
          }
          return listInParts(further);
        });
  }

  /** Gives the keys whose values are wanted. It takes room for all of them, or unpacks none. */
  private List<WantedKey> unpack() {
    if (!room.tryTake(valued.stream().mapToLong(it -> ReadRoom.unpackedBytes(it.page)).sum())) {
      throw new BadCommand(ReadRoom.NONE_LEFT);
    }
    List<WantedKey> values = new ArrayList<>();
    for (WantedValues each : valued) {
      each.page.keys().forEach(key -> values.add(new WantedKey(key, each.taker)));
    }
    return values;
  }
}
