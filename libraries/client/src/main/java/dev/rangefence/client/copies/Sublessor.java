package dev.rangefence.client.copies;

import dev.rangefence.client.Listing;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.copies.Board.Sublease;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.time.Clock;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.PageValue;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives a {@link Sublease} for an answer, if one of these clients has a leased copy that equals it
 * (U1). Any thread may ask.
 */
public final class Sublessor {
  /** Answers are compared under the board's lock. */
  private static final int MAX_BYTES = 256 << 10;

  /** A client whose leases can be sublet. */
  public interface Holder {
    CopyTable copies();
  }

  private final Board board;
  private final List<CopyTable> tables;
  private final Clock clock;

  public Sublessor(Board board, List<Holder> clients, Clock clock) {
    this.board = board;
    this.tables = clients.stream().map(Holder::copies).toList();
    this.clock = clock;
    tables.forEach(table -> table.showOn(board));
  }

  /**
   * @param uses the reads that the asker's copies have lately answered, which pay for keeping the
   *     term alive
   */
  public @Nullable Sublease ofKey(Key key, Versioned answer, int uses) {
    return answer.length() > MAX_BYTES ? null : sublet(key, copy -> isSame(copy, answer), uses);
  }

  /** The listing must be whole, and of one page. */
  public @Nullable Sublease ofListing(Prefix prefix, Listing answer, int uses) {
    Key name = PageNames.of(new PageRequest(prefix, null, Limits.MAX_KEYS_PER_PAGE));
    return answer.keyBytes() > MAX_BYTES
        ? null
        : sublet(name, copy -> isSame(copy, prefix, answer), uses);
  }

  /** An absence's bound counts, since a write may rest on it (C12). */
  private static boolean isSame(Copy copy, Versioned answer) {
    if (Fronted.hasNoRows(copy.version, copy.length())) {
      return answer.version().encode() == Fronted.ABSENT.encode();
    }
    return answer.version().encode() == copy.encodedVersion
        && (!answer.found() || answer.value().equals(copy.keep()));
  }

  private static boolean isSame(Copy copy, Prefix prefix, Listing answer) {
    return !PageValue.hasMore(copy.keep())
        && PageValue.rows(prefix, copy.keep()).stream()
            .map(row -> new Listing.Item(row.key(), row.version()))
            .toList()
            .equals(answer.items());
  }

  private @Nullable Sublease sublet(Key key, Predicate<Copy> isAnswer, int uses) {
    return board.sublet(key.hashCode(), () -> search(key, isAnswer, uses));
  }

  private @Nullable LeaseTerm search(Key key, Predicate<Copy> isAnswer, int uses) {
    Copy copy = new Copy();
    long nowMillis = clock.wallMillis();
    long nowNanos = clock.nanos();
    for (CopyTable table : tables) {
      LeaseTerm term = table.termOf(key, nowNanos, nowMillis, copy);
      if (term != null && isAnswer.test(copy)) {
        term.markUsed(uses);
        table.leaseAccount().countReadsElsewhere(uses);
        return term;
      }
    }
    return null;
  }
}
