package dev.rangefence.verify.history;

import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One run of a snapshot's function. All that its steps are shown becomes one transaction. */
public final class RecordedSnapshot {
  private final Snapshot view;
  private final RecordedRead read;

  RecordedSnapshot(Snapshot view, RecordedRead read) {
    this.view = view;
    this.read = read;
  }

  public CompletableFuture<List<Versioned>> read(List<Key> keys) {
    return view.getAllAsync(keys)
        .thenApply(found -> {
          read.saw(keys, found);
          return found;
        });
  }

  /** Lists a page. The candidates are all keys under the prefix that anybody may write. */
  public CompletableFuture<Listing> list(ListCursor cursor, List<Key> candidates) {
    return view.listPageAsync(cursor)
        .thenApply(page -> {
          read.listed(cursor, page, candidates);
          return page;
        });
  }
}
