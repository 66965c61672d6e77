package dev.rangefence.client.reads;

import dev.rangefence.client.Reason;
import dev.rangefence.client.links.Call;
import dev.rangefence.client.links.Connection;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;

/** One request for a page of a listing. It is routed and retried as that for a key is. */
final class PageCall extends Call {
  private final Reads reads;
  private final Reads.Want want;
  private final PageRequest page;
  private final Connection connection;
  private final boolean backup;
  private final boolean wantsAge;
  private final long mapEpoch;

  /** False once another attempt has taken over. It may still answer, but retries nothing. */
  private boolean responsible = true;

  PageCall(Reads reads, Reads.Want want, PageRequest page, Connection connection, boolean backup) {
    this.reads = reads;
    this.want = want;
    this.page = page;
    this.connection = connection;
    this.backup = backup;
    this.wantsAge = want.query().set().size() > 1;
    this.mapEpoch = reads.router().epoch();
  }

  @Override
  public Request send() {
    return new Request.ListKeys(mapEpoch, backup, wantsAge, page);
  }

  @Override
  public boolean onReply(Reply reply) {
    if (!want.needed()) {
      return true;
    }
    if (reply instanceof Reply.Listed listed) {
      want.query().answer(want.slot(), listed, repliedNanos - listed.ageNanos(), this);
    } else if (responsible && reply instanceof Reply.Refused refused) {
      reads.declined(want, connection, backup, mapEpoch, refused.why(), refused.cause());
    } else if (responsible) {
      reads.declined(want, connection, backup, mapEpoch, Refusal.UNAVAILABLE, "");
    }
    return true;
  }

  @Override
  public void onMute() {
    onLost(new Failure(Reason.TIMEOUT, connection.address() + ": the server does not answer"));
  }

  @Override
  public void onSilence(Failure why) {
    onLost(why);
  }

  @Override
  public void onLost(Failure why) {
    if (responsible) {
      responsible = false;
      reads.lost(want, why);
    }
  }

  @Override
  public boolean abandoned() {
    return !want.needed();
  }
}
