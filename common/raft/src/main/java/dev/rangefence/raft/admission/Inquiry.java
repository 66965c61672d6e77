package dev.rangefence.raft.admission;

import dev.rangefence.core.codec.Tag;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import java.util.List;

/**
 * Asks a peer for its {@link Report}. The peer first stores the {@code boots} that are new to it.
 *
 * @param admitted whether the sender is
 */
public record Inquiry(
    Member from, long lineage, List<Boot> boots, boolean admitted, Purpose purpose) {

  /** What else the peer is to do before it answers. */
  public sealed interface Purpose {}

  /** Nothing. */
  @Tag(1)
  public record Look() implements Purpose {}

  /** Commit a new entry, if it leads. */
  @Tag(2)
  public record Prove() implements Purpose {}

  /**
   * Enter {@code term}, and vote for no log short of {@code floor}. The witnesses know of nothing
   * beyond that floor, and have promised to refuse earlier terms.
   *
   * <p>With {@link #NO_TERM} it is one of the {@link Reminders} that {@code floor} was
   * acknowledged. Only a peer that has that entry answers it.
   */
  @Tag(3)
  public record Bid(long term, LogPoint floor) implements Purpose {
    static final long NO_TERM = 0;

    static Bid reminderOf(LogPoint entry) {
      return new Bid(NO_TERM, entry);
    }
  }
}
