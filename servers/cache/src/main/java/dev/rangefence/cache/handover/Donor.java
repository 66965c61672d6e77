package dev.rangefence.cache.handover;

import dev.rangefence.cache.keys.Ages;
import dev.rangefence.cache.keys.Hint;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives a range's next owner whatever is cached for it, before the move or after. It checks neither
 * lease nor tenure, because the receiver trusts none of it (L9).
 */
public final class Donor {
  /** Small enough that the hits behind a page are hardly delayed. */
  private static final int PAGE_BYTES = 128 << 10;

  private final Entries entries;
  private final AtomicLong pagesSent = new AtomicLong();

  public Donor(Entries entries) {
    this.entries = entries;
  }

  public Receiver<HandoverMessage> accept(Link<HandoverMessage> link) {
    return (call, message) -> {
      if (message instanceof HandoverMessage.Fetch fetch && fetch.cursor() >= 0) {
        sendPage(link, call, fetch);
      } else {
        link.close();
      }
    };
  }

  /** Rises for as long as other servers are still copying from this one. */
  public long pagesSent() {
    return pagesSent.get();
  }

  private void sendPage(Link<HandoverMessage> link, long call, HandoverMessage.Fetch fetch) {
    pagesSent.incrementAndGet();
    List<Hint> hints = new ArrayList<>();
    long nowNanos = link.loop().clock().nanos();
    int[] bytes = {0};
    int pin = entries.pin();
    try {
      long cursor =
          entries.scan(
              fetch.interval(),
              fetch.cursor(),
              entry -> {
                int uses = entry.uses();
                if (fetch.minUses() <= uses && uses <= fetch.maxUses()) {
                  long ageNanos = Ages.of(nowNanos, entry.sinceNanos());
                  hints.add(
                      new Hint(entry.copyKey(), entry.version(), entry, ageNanos, (byte) uses));
                  bytes[0] += hints.getLast().key().length() + entry.length();
                }
                return bytes[0] < PAGE_BYTES;
              });
      link.send(call, new HandoverMessage.Page(hints, cursor));
    } finally {
      entries.unpin(pin);
    }
  }
}
