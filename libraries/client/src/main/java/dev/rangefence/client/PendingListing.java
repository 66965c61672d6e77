package dev.rangefence.client;

import dev.rangefence.core.Key;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;

/**
 * One page of a listing. It is asked of the prefix's owner, or of its backup while the owner is
 * silent (C2). Asking twice does no harm, and the first answer wins.
 */
final class PendingListing extends Operation<Listing> {
  private final Router router;
  private final Retries retries;
  private final Counters counters;
  private final ListCursor cursor;
  private int refusals;

  PendingListing(
      Router router, Retries retries, Counters counters, ListCursor cursor, long deadlineNanos) {
    super(deadlineNanos, BASE_WEIGHT_BYTES);
    this.router = router;
    this.retries = retries;
    this.counters = counters;
    this.cursor = cursor;
  }

  @Override
  void start() {
    route(false);
  }

  private void route(boolean avoidOwner) {
    if (done()) {
      return;
    }
    Key prefix = cursor.prefix().asKey();
    Connection owner = router.owner(prefix);
    if (owner != null && owner.problem() == null && !avoidOwner) {
      owner.start(new Attempt(owner, false));
      return;
    }
    Connection backup = router.backup(prefix);
    if (backup == null) {
      router.awaitRoute(this, owner, this::start);
    } else {
      backup.start(new Attempt(backup, true));
    }
  }

  private final class Attempt extends Call {
    private final Connection connection;
    private final boolean backup;
    private final long mapEpoch = router.epoch();

    /** False once another attempt has taken over. It may still answer, but retries nothing. */
    private boolean responsible = true;

    Attempt(Connection connection, boolean backup) {
      this.connection = connection;
      this.backup = backup;
    }

    @Override
    Request send() {
      return new Request.ListKeys(mapEpoch, backup, cursor.request());
    }

    @Override
    boolean onReply(Reply reply) {
      if (reply instanceof Reply.Listed listed) {
        finish(
            new Listing(
                cursor,
                listed.keys().stream()
                    .map(row -> new Listing.Item(row.key(), row.version()))
                    .toList(),
                listed.more()));
      } else if (responsible) {
        onRefused(reply instanceof Reply.Refused refused ? refused.why() : Refusal.UNAVAILABLE);
      }
      return true;
    }

    private void onRefused(Refusal why) {
      Failure failure = Failure.of(connection.address(), why);
      obstacle = failure;
      switch (why) {
        case WRONG_OWNER -> {
          counters.redirects.increment();
          router.awaitMapAfter(mapEpoch, PendingListing.this::start);
        }
        // An owner that is cut off from storage still answers, so it is never found silent.
        case OVERLOADED, UNAVAILABLE ->
            retries.backOff(refusals++, () -> route(why == Refusal.UNAVAILABLE && !backup));
        case FORBIDDEN, STORAGE_FULL, STORAGE_ERROR -> fail(failure);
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
        obstacle = why;
        start();
      }
    }

    @Override
    boolean abandoned() {
      return done();
    }
  }
}
