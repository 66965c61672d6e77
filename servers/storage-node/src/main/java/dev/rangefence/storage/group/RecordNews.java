package dev.rangefence.storage.group;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.raft.Member;
import dev.rangefence.store.directory.GroupPoint;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells a leader's followers how far its log is on record (G11). Whichever leads next then holds
 * back only the reads of writes that were under way, even if it can put nothing on record itself. A
 * leader that has restarted has forgotten that, and learns it from their answers.
 */
final class RecordNews {
  /** A follower that has restarted or missed the news hears it again within this time. */
  private static final Duration REPEAT = Duration.ofSeconds(1);

  /** News after each commit of a busy group would double its messages. */
  private static final long PAUSE_NANOS = Duration.ofMillis(20).toNanos();

  /** So many messages in each {@link #REPEAT} go without a pause. */
  private static final int PROMPT_MESSAGES = 100;

  private final LeaderTerm term;
  private final Caller<TransferMessage> caller;
  private final String self;
  private final Set<Address> beingTold = new HashSet<>();
  private long toldNanos;
  private long countedSinceNanos;
  private int messages;

  RecordNews(LeaderTerm term, Caller<TransferMessage> caller, String self) {
    this.term = term;
    this.caller = caller;
    this.self = self;
    this.toldNanos = term.loop.clock().nanos();
    this.countedSinceNanos = toldNanos;
  }

  void spread() {
    toldNanos = term.loop.clock().nanos();
    for (Member voter : term.replica.membership().voters()) {
      if (!voter.name().equals(self) && beingTold.add(voter.address())) {
        tell(voter.address());
      }
    }
  }

  void tick() {
    if (term.loop.clock().nanos() - toldNanos > REPEAT.toNanos()) {
      spread();
    }
  }

  private void tell(Address follower) {
    GroupPoint told = term.recorded();
    caller
        .call(follower, new TransferMessage.OnRecord(told), REPEAT)
        .whenComplete((reply, _) -> {
          if (reply instanceof TransferMessage.Noted(GroupPoint known) && !term.isOver()) {
            term.unrecorded().hear(known, term.point());
            term.heldReplies.release();
          }
          if (reply == null) {
            beingTold.remove(follower);
          } else if (!isBusy()) {
            tellIfOutdated(follower, told);
          } else {
            term.loop.schedule(PAUSE_NANOS, () -> tellIfOutdated(follower, told));
          }
        });
  }

  /** Counts one more message. */
  private boolean isBusy() {
    long now = term.loop.clock().nanos();
    if (now - countedSinceNanos > REPEAT.toNanos()) {
      countedSinceNanos = now;
      messages = 0;
    }
    return ++messages > PROMPT_MESSAGES;
  }

  private void tellIfOutdated(Address follower, GroupPoint told) {
    if (term.isOver() || told.equals(term.recorded())) {
      beingTold.remove(follower);
    } else {
      tell(follower);
    }
  }
}
