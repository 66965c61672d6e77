package dev.rangefence.client.reads;

import dev.rangefence.client.copies.PageNames;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * Puts a read that has {@linkplain PageNames names of pages} among its keys into a server's terms.
 *
 * @param secret for the pages' digests. Clients that share their copies have the same.
 */
public record PageAsks(long secret) {
  Request toRequest(Request.Read read, boolean wantsAges) {
    AskBatch named = read.asks();
    AskBatch asks = new AskBatch(named.size());
    List<Request.PageAsk> pages = new ArrayList<>();
    for (int index = 0; index < named.size(); index++) {
      Key key = named.key(index);
      if (PageNames.isPage(key)) {
        PageRequest page = PageNames.pageOf(key);
        pages.add(new Request.PageAsk(index, page.after(), page.limit()));
        key = page.prefix().asKey();
      }
      asks.add(key, named.heldVersion(index), named.wantsLease(index));
      if (named.isRetried(index)) {
        asks.markRetried();
      }
      if (named.isCrowded(index)) {
        asks.markCrowded();
      }
    }
    return new Request.ReadWithPages(secret, wantsAges, pages, read.withAsks(asks));
  }
}
