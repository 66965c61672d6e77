package dev.rangefence.client.reads;

import dev.rangefence.client.Reason;
import dev.rangefence.client.links.Call;
import dev.rangefence.client.links.Connection;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.client.routing.Router;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has one server read all the fronted keys of a query in one statement (F6). No server can confirm
 * a fleeting answer, and none can pause SQL writers, so this takes the place of both.
 */
final class FrontedCall extends Call {
  private static final int FIRST_ROUND_FOR_KEPT_ANSWERS = 3;
  private static final Failure NAMES_TOO_LONG =
      new Failure(Reason.TOO_LARGE, "the fronted keys of one read are longer than 16 MiB in all");

  private final Reads reads;
  private final Query<?> query;
  private final List<Want> wants;
  private final List<Key> keys;
  private final Connection connection;

  /** False once other attempts have taken over. */
  private boolean responsible = true;

  private FrontedCall(Reads reads, Query<?> query, BitSet slots, Connection connection) {
    this.reads = reads;
    this.query = query;
    this.wants = slots.stream().mapToObj(slot -> new Want(query, slot, 0, null, 0, false)).toList();
    this.keys = slots.stream().mapToObj(query.set()::key).toList();
    this.connection = connection;
  }

  /** Starts one if the query's new round needs it, and returns the slots that it will answer. */
  static BitSet startIfDue(Reads reads, Query<?> query) {
    ReadSet set = query.set();
    BitSet slots = new BitSet(0);
    boolean due = false;
    boolean hasFleeting = false;
    for (int slot = 0; slot < set.size(); slot++) {
      long version = set.version(slot);
      if (Fronted.isVersion(version) && Fronted.hasPrefix(set.key(slot))) {
        slots.set(slot);
        hasFleeting |= Fronted.isFleeting(version);
        due |=
            set.needsConfirming(slot)
                && (Fronted.isFleeting(version) || query.round() >= FIRST_ROUND_FOR_KEPT_ANSWERS);
      }
    }
    Connection proven = hasFleeting ? reads.lastToReadSql : null;
    Connection server =
        due ? serverFor(set.key(slots.nextSetBit(0)), proven, reads.router()) : null;
    if (server == null) {
      slots.clear();
    } else {
      FrontedCall call = new FrontedCall(reads, query, slots, server);
      reads.loop().execute(call::start); // The round has yet to open its slots.
    }
    return slots;
  }

  /** An owner that is cut off from the fronted database keeps its ranges, and looks well. */
  private static @Nullable Connection serverFor(
      Key key, @Nullable Connection proven, Router router) {
    if (proven != null && proven.works()) {
      return proven;
    }
    Connection owner = router.owner(key);
    return owner != null && owner.problem() == null ? owner : router.deputy(key);
  }

  private void start() {
    if (keys.stream().mapToLong(Key::length).sum() <= Limits.MAX_VALUE_BYTES) {
      connection.start(this);
    } else {
      query.fail(NAMES_TOO_LONG);
    }
  }

  @Override
  public Request send() {
    return keys.size() <= Request.ReadTogether.MAX_KEYS
        ? new Request.ReadTogether(keys)
        : new Request.ReadManyTogether(keys);
  }

  @Override
  public boolean onReply(Reply reply) {
    if (reply instanceof Reply.Page page) {
      reads.lastToReadSql = connection;
      long group = reads.nextNumber();
      for (int i = 0; i < wants.size(); i++) {
        take(wants.get(i), page.rows().get(i), group);
      }
    } else {
      Reply.Refused no =
          reply instanceof Reply.Refused it ? it : new Reply.Refused(Refusal.UNAVAILABLE, 0);
      retry(want -> reads.declined(want, connection, false, no.mapEpoch(), no.why(), no.cause()));
    }
    return true;
  }

  private void take(Want want, Reply.Row row, long group) {
    if (want.needed()) {
      long version = row.version().value();
      query.set().renameIfEqual(want.slot(), version, row.value(), repliedNanos);
      query.answer(want.slot(), version, row.value(), repliedNanos, this, group);
    }
  }

  /** The keys then go their usual ways, and the next round comes here again if it must. */
  private void retry(Consumer<Want> attempt) {
    if (responsible) {
      responsible = false;
      wants.stream().filter(Want::needed).forEach(attempt);
    }
  }

  @Override
  public void onSilence(Failure why) {
    onLost(why);
  }

  @Override
  public void onLost(Failure why) {
    retry(want -> reads.lost(want, why));
  }

  @Override
  public boolean abandoned() {
    return wants.stream().noneMatch(Want::needed);
  }
}
