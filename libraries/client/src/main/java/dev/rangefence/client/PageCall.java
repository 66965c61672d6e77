package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.protocol.PageCopy;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;

/** One request for a page of a listing. It is routed, retried and copied as that for a key is. */
final class PageCall extends Call {
  private final Reads reads;
  private final Want want;
  private final PageRequest page;
  private final Connection connection;
  private final boolean backup;
  private final boolean wantsAge;
  private final long mapEpoch;
  private final Key name;
  private final CopyTable copies;
  private final Copy copy = new Copy();

  /** The page that it offers, and that page's digest or else 0. */
  private Bytes held = Bytes.EMPTY;

  private long heldDigest;
  private Source source = Source.UNSENT;

  /** False once another attempt has taken over. It may still answer, but retries nothing. */
  private boolean responsible = true;

  PageCall(Reads reads, Want want, PageRequest page, Connection connection, boolean backup) {
    this.reads = reads;
    this.want = want;
    this.page = page;
    this.connection = connection;
    this.backup = backup;
    this.wantsAge = want.query().set().size() > 1;
    this.mapEpoch = reads.router().epoch();
    this.name = want.key();
    this.copies = reads.copies();
  }

  @Override
  Request send() {
    ReadSet set = want.query().set();
    boolean wantsLease;
    synchronized (copies) {
      int place = copies.find(name);
      if (set.isAnswered(want.slot())) {
        heldDigest = set.version(want.slot());
        held = set.keep(want.slot());
      } else if (copies.toRevalidate(name, place, connection.number(), copy)) {
        heldDigest = copy.version;
        held = copy.keep();
      }
      wantsLease = !backup && page.after() == null && copies.wantsLease(name, place);
    }
    copies.leaseAccount().countRequest(1);
    source = reads.sourceNow(connection);
    return new Request.ListKeys(
        mapEpoch,
        backup,
        wantsAge,
        page,
        connection.deadline(want.query().deadlineNanos),
        heldDigest != 0 || wantsLease ? new PageCopy.Ask(heldDigest, wantsLease) : null);
  }

  @Override
  boolean onReply(Reply reply) {
    if (!want.needed()) {
      return true;
    }
    if (reply instanceof Reply.Listed listed) {
      take(listed);
    } else if (responsible && reply instanceof Reply.Refused refused) {
      reads.declined(want, connection, backup, mapEpoch, refused.why(), refused.cause());
    } else if (responsible) {
      reads.declined(want, connection, backup, mapEpoch, Refusal.UNAVAILABLE, "");
    }
    return true;
  }

  private void take(Reply.Listed listed) {
    PageCopy.Answer about = listed.copy();
    boolean unchanged = about != null && about.unchanged();
    Invariant.check(!unchanged || heldDigest != 0, "a server confirms only what was offered");
    long digest = unchanged ? heldDigest : Reply.Listed.digest(listed.keys(), listed.more());
    Bytes value = unchanged ? held : PageValues.of(listed);
    if (!want.query().set().isAnswered(want.slot())) {
      reads.counters().countListing(unchanged);
    }
    learn(digest, value, about != null && about.leased());
    want.query()
        .answer(want.slot(), digest, value, repliedNanos - listed.ageNanos(), this, Spans.ALONE);
  }

  /** R3: the lease is taken here, in the order of the link's recalls. */
  private void learn(long digest, Bytes value, boolean leased) {
    boolean copied = copies.find(name) != CopySlots.NONE;
    float earlierReads = copied ? 0 : copies.countMiss(name.hashCode());
    if (copied || copies.mayAdmit(value.length(), earlierReads)) {
      LeaseTerm granted = leased ? connection.leaseTerm() : null;
      copies.learn(name, digest, value, false, earlierReads, repliedNanos, source, granted, copy);
    }
  }

  @Override
  void onSilence(Failure why) {
    onLost(why);
  }

  @Override
  void onLost(Failure why) {
    if (responsible) {
      responsible = false;
      reads.lost(want, why);
    }
  }

  @Override
  boolean abandoned() {
    return !want.needed();
  }
}
