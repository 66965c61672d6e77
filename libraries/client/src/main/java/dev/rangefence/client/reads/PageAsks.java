package dev.rangefence.client.reads;

import dev.rangefence.client.copies.PageNames;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.PageValue;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Trace;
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
    }
    return new Request.ReadWithPages(secret, wantsAges, pages, read.withAsks(asks));
  }

  /** For a server of 0.3.2, and a read of one page alone. */
  static Request toOldRequest(Request.Read read, boolean wantsAge) {
    PageRequest page = PageNames.pageOf(read.asks().key(0));
    return new Request.ListKeys(read.mapEpoch(), read.backup(), wantsAge, page);
  }

  /** What a newer server would have answered. */
  Reply.Answers fromOldReply(Key name, Reply.Listed listed) {
    Bytes page = PageValue.of(PageNames.pageOf(name).prefix(), listed.keys(), listed.more());
    long digest = PageValue.digest(page, secret).value();
    AnswerBatch one = new AnswerBatch(1).found(0, false, listed.ageNanos(), digest, page);
    return new Reply.Answers(listed.mapEpoch(), 0, false, Trace.NONE, one);
  }
}
