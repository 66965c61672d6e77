package dev.rangefence.storage.group;

import dev.rangefence.core.Bytes;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import dev.rangefence.store.replicated.StorageMessage.Found;
import dev.rangefence.store.replicated.StorageMessage.FoundEach;
import dev.rangefence.store.replicated.StorageMessage.Later;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Scanned;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Holds back the reads that show a write until that write could be acknowledged (G11). That usually
 * takes as long as the last voter does. If it takes much longer, the readers are told to come
 * again, so that they keep no room from the reads of other keys.
 */
final class HeldReplies {
  private static final long PATIENCE_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_BYTES = 8 << 20;

  private record Held(long index, long sinceNanos, Reply reply, CompletableFuture<Reply> to) {}

  private final LeaderTerm term;
  private final Queue<Held> held = new PriorityQueue<>(Comparator.comparingLong(Held::index));
  private long bytes;

  /** An entry that a read has waited for in vain, or 0. */
  private long overdueIndex;

  HeldReplies(LeaderTerm term) {
    this.term = term;
  }

  /** Whether a read that shows the entry at {@code index} need not even be tried. */
  boolean isHopeless(long index) {
    return index >= overdueIndex && !term.unrecorded().isOnRecord(overdueIndex);
  }

  void send(long index, Reply reply, CompletableFuture<Reply> to) {
    if (term.unrecorded().isOnRecord(index)) {
      to.complete(reply);
    } else if (term.isOver() || bytes >= MAX_BYTES) {
      to.complete(new Later());
    } else {
      bytes += bytesOf(reply);
      held.add(new Held(index, term.loop.clock().nanos(), reply, to));
    }
  }

  void release() {
    while (!held.isEmpty() && term.unrecorded().isOnRecord(held.element().index())) {
      Held next = held.remove();
      bytes -= bytesOf(next.reply());
      next.to().complete(next.reply());
    }
  }

  /** Turns all away once the term is over, or one has waited too long. */
  void expire() {
    long now = term.loop.clock().nanos();
    if (held.stream().anyMatch(it -> term.isOver() || now - it.sinceNanos() > PATIENCE_NANOS)) {
      overdueIndex = held.element().index();
      List<Held> all = new ArrayList<>(held);
      held.clear();
      bytes = 0;
      all.forEach(it -> it.to().complete(new Later()));
    }
  }

  private static long bytesOf(Reply reply) {
    return switch (reply) {
      case Found(Stored(_, Bytes value)) when value != null -> value.length();
      case FoundEach found -> found.valueBytes();
      case Scanned _ -> Page.TARGET_BYTES;
      default -> 0;
    };
  }
}
