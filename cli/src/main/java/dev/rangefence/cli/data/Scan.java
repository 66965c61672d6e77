package dev.rangefence.cli.data;

import dev.rangefence.client.Page;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The keys at some positions in order, with the next page always on its way. */
public final class Scan {
  private final RangefenceClient client;
  private final Queue<Interval> rest;
  private Iterator<Page.Item> items = Collections.emptyIterator();
  private @Nullable CompletableFuture<Page> nextPage;

  /** Scans every key of the cluster. */
  public Scan(RangefenceClient client) {
    this(client, List.of(Interval.ALL));
  }

  public Scan(RangefenceClient client, List<Interval> positions) {
    this.client = client;
    this.rest = new ArrayDeque<>(positions);
    askAfter(null);
  }

  /** Null after the last key. */
  public Page.@Nullable Item next() {
    while (!items.hasNext() && nextPage != null) {
      Page page = nextPage.join();
      if (page.resumeAfter() == null) {
        rest.remove();
      }
      askAfter(page.resumeAfter());
      items = page.items().iterator();
    }
    return items.hasNext() ? items.next() : null;
  }

  private void askAfter(@Nullable Key key) {
    nextPage = rest.isEmpty() ? null : client.scan(rest.element(), key);
  }
}
