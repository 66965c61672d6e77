package dev.rangefence.client.reads;

import dev.rangefence.client.Page;
import dev.rangefence.client.links.Call;
import dev.rangefence.client.links.Connection;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.client.operations.Operation;
import dev.rangefence.client.operations.Retries;
import dev.rangefence.client.routing.Router;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a scan. Any server can read it from storage, and asking twice does no harm. */
public final class PendingScan extends Operation<Page> {
  private final Router router;
  private final Retries retries;
  private final Interval positions;
  private final @Nullable Key after;
  private int refusals;

  public PendingScan(
      Router router, Retries retries, Interval positions, @Nullable Key after, long deadlineNanos) {
    super(deadlineNanos, BASE_WEIGHT_BYTES);
    this.router = router;
    this.retries = retries;
    this.positions = positions;
    this.after = after;
  }

  @Override
  public void start() {
    if (done()) {
      return;
    }
    long position = after == null ? positions.first() : after.position();
    Connection server =
        refusals == 0 ? router.ownerOrAnyAt(position) : router.anyFrom(position + refusals);
    if (server == null) {
      router.awaitRoute(this, null, this::start);
    } else {
      server.start(new Attempt(server));
    }
  }

  private final class Attempt extends Call {
    private final Connection connection;
    private boolean responsible = true;

    Attempt(Connection connection) {
      this.connection = connection;
    }

    @Override
    public Request send() {
      return new Request.Scan(positions, after);
    }

    @Override
    public boolean onReply(Reply reply) {
      if (reply instanceof Reply.Page page) {
        List<Page.Item> items =
            page.rows().stream()
                .filter(row -> !GatewayKeys.include(row.key()))
                .map(row -> new Page.Item(row.key(), row.value(), row.version()))
                .toList();
        int rows = page.rows().size();
        Key last = rows == 0 ? page.passed() : page.rows().get(rows - 1).key();
        finish(new Page(items, page.more() ? last : null));
        return true;
      }
      Refusal why = reply instanceof Reply.Refused refused ? refused.why() : Refusal.UNAVAILABLE;
      String cause = reply instanceof Reply.Refused refused ? refused.cause() : "";
      Failure failure = Failure.of(connection.address(), why).causedBy(cause);
      if (why == Refusal.FORBIDDEN || why == Refusal.STORAGE_ERROR) {
        fail(failure);
      } else {
        onLost(failure);
      }
      return true;
    }

    @Override
    public void onSilence(Failure why) {
      onLost(why);
    }

    @Override
    public void onLost(Failure why) {
      if (responsible) {
        responsible = false;
        obstacle = why;
        retries.backOff(refusals++, PendingScan.this::start);
      }
    }

    @Override
    public boolean abandoned() {
      return done();
    }
  }
}
