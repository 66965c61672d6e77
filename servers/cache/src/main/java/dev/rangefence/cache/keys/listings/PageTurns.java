package dev.rangefence.cache.keys.listings;

import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.PageReader;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.KeyPage;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Keeps clients' pages from taking a shard's loop for long. A reader packs and hashes its page on
 * that loop, at about a megabyte in a millisecond. So after each megabyte the loop's other work
 * goes first, and links take turns. On the shard's loop.
 */
final class PageTurns {
  private static final int TURN_BYTES = 1 << 20;

  /** The readers of one fetch or lull cannot wait for a turn. Past this, they must ask again. */
  private static final int BURST_BYTES = 32 << 20;

  private static final int ROW_COST_BYTES = 32;

  private record Waiting(PageReader reader, Runnable list) {}

  private final Loop loop;
  private final SequencedMap<Object, Queue<Waiting>> byLink = new LinkedHashMap<>();

  /** While it is past {@link #TURN_BYTES}, the timer for the next turn is set. */
  private long spentBytes;

  PageTurns(Loop loop) {
    this.loop = loop;
  }

  /** Runs {@code list} in the reader's turn, unless nobody waits for the page by then. */
  void await(PageReader reader, Runnable list) {
    Object link = reader.link();
    if (link != null && spentBytes >= TURN_BYTES) {
      byLink.computeIfAbsent(link, _ -> new ArrayDeque<>()).add(new Waiting(reader, list));
    } else if (isAbandoned(reader)) {
      reader.declined(Decline.OVERLOADED);
    } else {
      list.run();
    }
  }

  /** Gives the reader its page now, or declines it. */
  void hand(PageReader reader, KeyPage page, long sinceNanos) {
    if (reader.link() != null) {
      if (spentBytes >= BURST_BYTES || isAbandoned(reader)) {
        reader.declined(Decline.OVERLOADED);
        return;
      }
      spend(page);
    }
    reader.found(page, sinceNanos);
  }

  private void spend(KeyPage page) {
    boolean wasInTurn = spentBytes < TURN_BYTES;
    for (KeyPage.Entry row : page.entries()) {
      spentBytes += row.key().length() + ROW_COST_BYTES;
    }
    if (wasInTurn && spentBytes >= TURN_BYTES) {
      loop.schedule(0, this::nextTurn); // A loop reads its sockets before it runs a timer.
    }
  }

  private void nextTurn() {
    spentBytes = 0;
    while (spentBytes < TURN_BYTES && !byLink.isEmpty()) {
      Map.Entry<Object, Queue<Waiting>> line = byLink.pollFirstEntry();
      Waiting next = line.getValue().remove();
      if (!line.getValue().isEmpty()) {
        byLink.put(line.getKey(), line.getValue());
      }
      await(next.reader, next.list);
    }
  }

  private boolean isAbandoned(PageReader reader) {
    return reader.nanosLeft(loop.clock().nanos()) <= 0;
  }
}
