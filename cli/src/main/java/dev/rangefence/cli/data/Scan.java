package dev.rangefence.cli.data;

import dev.rangefence.client.Page;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Key;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Every key of a cluster in order, with the next page always on its way. */
public final class Scan {
  private final RangefenceClient client;
  private Iterator<Page.Item> items = Collections.emptyIterator();
  private @Nullable CompletableFuture<Page> nextPage;

  public Scan(RangefenceClient client) {
    this.client = client;
    this.nextPage = client.scan(null);
  }

  /** Null after the last key. */
  public Page.@Nullable Item next() {
    while (!items.hasNext() && nextPage != null) {
      Page page = nextPage.join();
      Key resume = page.resumeAfter();
      nextPage = resume == null ? null : client.scan(resume);
      items = page.items().iterator();
    }
    return items.hasNext() ? items.next() : null;
  }
}
