package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Answer;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks servers for the keys of queries. Keys for one server share a request until it leaves,
 * whichever queries they belong to: at the end of the loop's turn, or later if the server is
 * behind.
 *
 * <p>A key goes to its owner, or to its backup while the owner is silent (C2). Any answer is fresh,
 * because its request left after the query began. So a key may be asked for twice, and the first
 * answer wins. For the same reason a key never joins a request that has already left.
 */
final class Reads {
  /** Bounds what this client adds to storage's load when it takes a slow owner for a dead one. */
  private static final int MAX_KEYS_AT_BACKUPS = 2048;

  /** One attempt at one key of a query, with the copy that it offers to revalidate. */
  private record Want(Query<?> query, int index, Key key, int refusals, @Nullable Copy held) {
    boolean needed() {
      return query.needed(index) != null;
    }
  }

  private final Loop loop;
  private final Router router;
  private final Retries retries;
  private final CopyTable copies;
  private final Counters counters;
  private final Map<Connection, Batch> toOwners = new LinkedHashMap<>();
  private final Map<Connection, Batch> toBackups = new LinkedHashMap<>();
  private final Runnable flush = this::flush;
  private List<Batch> unsent = new ArrayList<>();
  private int keysAtBackups;

  Reads(Loop loop, Router router, Retries retries, CopyTable copies, Counters counters) {
    this.loop = loop;
    this.router = router;
    this.retries = retries;
    this.copies = copies;
    this.counters = counters;
  }

  /** Makes one attempt at a key of {@code query}, unless it has its answer by now. */
  void route(Query<?> query, int index, int refusals, boolean avoidOwner) {
    Key key = query.needed(index);
    if (key == null) {
      return;
    }
    Connection owner = router.owner(key);
    if (owner != null && owner.problem() == null && !avoidOwner) {
      batch(toOwners, owner, false).add(query, index, key, refusals);
      return;
    }
    Connection backup = router.backup(key);
    if (backup == null) {
      router.awaitRoute(query, owner, () -> route(query, index, refusals, false));
    } else if (keysAtBackups >= MAX_KEYS_AT_BACKUPS) {
      retries.backOff(refusals, () -> route(query, index, refusals + 1, false));
    } else {
      keysAtBackups++;
      batch(toBackups, backup, true).add(query, index, key, refusals);
    }
  }

  private Batch batch(Map<Connection, Batch> filling, Connection connection, boolean backup) {
    Batch batch = filling.get(connection);
    if (batch == null || batch.full() || batch.mapEpoch != router.epoch()) {
      batch = new Batch(connection, backup, router.epoch());
      filling.put(connection, batch);
      if (unsent.isEmpty()) {
        loop.execute(flush);
      }
      unsent.add(batch);
    }
    return batch;
  }

  private void flush() {
    List<Batch> due = unsent;
    unsent = new ArrayList<>();
    for (Batch batch : due) {
      batch.connection.startRead(batch);
    }
  }

  /** One request, for keys of any number of queries. */
  private final class Batch extends Call {
    private final Connection connection;
    private final boolean backup;
    private final long mapEpoch;
    private final List<Want> wants = new ArrayList<>();
    private final List<Request.Ask> asks = new ArrayList<>();
    private Source source = Source.UNSENT;
    private int answered;

    /** False once other attempts have taken over. It may still answer, but retries nothing. */
    private boolean responsible = true;

    Batch(Connection connection, boolean backup, long mapEpoch) {
      this.connection = connection;
      this.backup = backup;
      this.mapEpoch = mapEpoch;
    }

    void add(Query<?> query, int index, Key key, int refusals) {
      Copy copy = copies.find(key);
      Copy held = copies.toRevalidate(copy, connection.number());
      wants.add(new Want(query, index, key, refusals, held));
      asks.add(
          new Request.Ask(
              key,
              held == null ? Version.ABSENT : held.version(),
              !backup && copies.wantsLease(copy)));
    }

    @Override
    boolean full() {
      return wants.size() >= connection.window().keysPerRequest();
    }

    private void stopGrowing() {
      (backup ? toBackups : toOwners).remove(connection, this);
    }

    @Override
    Request send() {
      stopGrowing();
      source = new Source(connection.number(), router.opened());
      return new Request.Read(mapEpoch, backup, asks);
    }

    @Override
    boolean onReply(Reply reply) {
      if (reply instanceof Reply.Answers part) {
        for (Answer answer : part.answers()) {
          take(wants.get(answer.index()), answer);
        }
        answered += part.answers().size();
      } else {
        Refusal why = reply instanceof Reply.Refused refused ? refused.why() : Refusal.UNAVAILABLE;
        wants.forEach(want -> onDeclined(want, why));
        answered = wants.size();
      }
      boolean last = answered >= wants.size();
      if (last) {
        resign();
      }
      return last;
    }

    private void take(Want want, Answer answer) {
      connection
          .window()
          .answered(answer instanceof Answer.Found found ? found.value().length() : 0);
      if (answer instanceof Answer.Found found) {
        counters.valueBytesReceived.add(found.value().length());
        accept(want, found.version(), found.value(), found.leased(), false);
      } else if (answer instanceof Answer.Unchanged unchanged) {
        Copy held =
            Objects.requireNonNull(want.held, "a server confirmed a copy that was not offered");
        accept(want, held.version(), held.value(), unchanged.leased(), true);
      } else if (answer instanceof Answer.Absent absent) {
        accept(want, Version.ABSENT, Bytes.EMPTY, absent.leased(), false);
      } else if (answer instanceof Answer.Declined declined) {
        onDeclined(want, declined.why());
      }
    }

    private void accept(
        Want want, Version version, Payload value, boolean leased, boolean revalidated) {
      // R3: the only place where a copy gains a lease, in the order of the link's recalls.
      Payload same =
          copies.learn(want.key, version, value, source, leased ? connection.leaseTerm() : null);
      if (want.needed()) {
        (revalidated ? counters.revalidated : counters.sentWhole).increment();
        if (backup) {
          counters.throughBackup.increment();
        }
        want.query.answer(want.index, version, same);
      }
    }

    private void onDeclined(Want want, Refusal why) {
      if (!responsible || !want.needed()) {
        return;
      }
      Failure failure = Failure.of(connection.address(), why);
      want.query.obstacle = failure;
      switch (why) {
        case WRONG_OWNER -> {
          counters.redirects.increment();
          router.awaitMapAfter(mapEpoch, () -> route(want.query, want.index, want.refusals, false));
        }
        case OVERLOADED, UNAVAILABLE -> {
          // An owner that is cut off from storage still answers, so it is never found silent.
          boolean avoidOwner = why == Refusal.UNAVAILABLE && !backup;
          retries.backOff(
              want.refusals, () -> route(want.query, want.index, want.refusals + 1, avoidOwner));
        }
        case FORBIDDEN, STORAGE_FULL, STORAGE_ERROR -> want.query.fail(failure);
      }
    }

    @Override
    void onSilence(Failure why) {
      onLost(why);
    }

    @Override
    void onLost(Failure why) {
      if (responsible) {
        resign();
        for (Want want : wants) {
          want.query.obstacle = why;
          route(want.query, want.index, want.refusals, false);
        }
      }
    }

    @Override
    boolean abandoned() {
      for (Want want : wants) {
        if (want.needed()) {
          return false;
        }
      }
      resign();
      return true;
    }

    private void resign() {
      stopGrowing();
      if (responsible && backup) {
        keysAtBackups -= wants.size();
      }
      responsible = false;
    }
  }
}
