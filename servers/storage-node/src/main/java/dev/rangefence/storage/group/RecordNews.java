package dev.rangefence.storage.group;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.raft.Member;
import dev.rangefence.store.directory.GroupMark;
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

  private final LeaderTerm term;
  private final Caller<TransferMessage> caller;
  private final String self;
  private final Set<Address> beingTold = new HashSet<>();
  private long toldNanos; static final int P=Integer.getInteger("news",0);

  RecordNews(LeaderTerm term, Caller<TransferMessage> caller, String self) {
    this.term = term;
    this.caller = caller;
    this.self = self;
    this.toldNanos = term.loop.clock().nanos();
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
    GroupMark told = term.recorded();
    caller
        .call(follower, new TransferMessage.OnRecord(told), REPEAT)
        .whenComplete((reply, _) -> {
          if (reply instanceof TransferMessage.Noted(GroupMark known) && !term.isOver()) {
            term.unrecorded().hear(known, term.position());
            term.heldReplies.release();
          }
          Runnable r = () -> { if (reply == null || term.isOver() || told.equals(term.recorded())) {
            beingTold.remove(follower);
          } else {
            tell(follower);
          }}; if (P==0) r.run(); else term.loop.schedule(Duration.ofMillis(P), r);
        });
  }
}
