package dev.rangefence.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The marks that open transactions leave in the cluster, as one thread writes and reads them.
 *
 * <p>Some clients reconnect by themselves, to any gateway, and go on with a transaction whose
 * {@code WATCH} or {@code MULTI} was lost with the old connection. So each is answered only once a
 * mark of it is committed. The mark is written anew at each beat while its connection is open, and
 * removed when the transaction ends, or {@link Caller#RECONNECT_TIME} after the connection has.
 * Those of a gateway that has gone are removed by whichever finds them unchanged for that long.
 */
final class Marks {
  /** What a mark stands for. */
  enum Kind {
    WATCH(Duration.ofSeconds(10)),
    /** Its beats tell a new connection that it is not the rest of this one. */
    MULTI(Duration.ofMillis(200));

    final Duration beat;

    Kind(Duration beat) {
      this.beat = beat;
    }
  }

  /**
   * A mark's value.
   *
   * @param id of one transaction, since later ones use the key again
   * @param scope all that it concerns, or 0 for everything: of a {@code WATCH} the hash of a
   *     transaction's commands or of their names, and of a {@code MULTI} the position of its tag
   */
  record Entry(String id, long beats, Bytes content, long scope) {
    boolean concerns(long what) {
      return scope == 0 || scope == what;
    }
  }

  private static final Codec<Entry> CODEC = Codec.of(Entry.class);
  private static final Duration WRITE_TIME = Duration.ofSeconds(1);
  private static final Duration POLL_TIME = Duration.ofMillis(20);

  private final RangefenceClient client;
  private final Clock clock;
  private final ScheduledExecutorService loop;
  private final String writer = UUID.randomUUID().toString();

  /** Keys are used again, so that listings pass few tombstones. */
  private final BitSet slots = new BitSet();

  private final Set<Prefix> beingSwept = new HashSet<>();
  private final Map<String, CompletableFuture<?>> removals = new ConcurrentHashMap<>();
  private long lastId;

  Marks(RangefenceClient client, Clock clock, ScheduledExecutorService loop) {
    this.client = client;
    this.clock = clock;
    this.loop = loop;
  }

  private static Prefix prefixOf(Caller caller, Kind kind) {
    return GatewayKeys.prefix(kind + " " + caller.identity());
  }

  Mark newMark(Caller caller, Kind kind) {
    return new Mark(prefixOf(caller, kind), kind);
  }

  /** Reads this caller's marks at all gateways, and gives them by their ids. */
  CompletableFuture<Map<String, Entry>> read(Caller caller, Kind kind, long deadlineNanos) {
    Prefix prefix = prefixOf(caller, kind);
    Map<Key, Versioned> found = new HashMap<>();
    return readOnward(ListCursor.of(prefix), found, deadlineNanos)
        .thenApply(_ -> {
          sweepLater(prefix, kind, found);
          Map<String, Entry> entries = new HashMap<>();
          for (Versioned mark : found.values()) {
            Entry entry = CODEC.decode(mark.value().asBuffer());
            entries.put(entry.id, entry);
          }
          return entries;
        });
  }

  private CompletableFuture<Void> readOnward(
      ListCursor cursor, Map<Key, Versioned> found, long deadlineNanos) {
    return client
        .listAsync(cursor, timeUntil(deadlineNanos))
        .thenCompose(page ->
            readValues(page.keys(), found, deadlineNanos)
                .thenCompose(_ ->
                    page.next()
                        .map(next -> readOnward(next, found, deadlineNanos))
                        .orElseGet(() -> completedFuture(null))));
  }

  private CompletableFuture<Void> readValues(
      List<Key> keys, Map<Key, Versioned> found, long deadlineNanos) {
    if (keys.isEmpty()) {
      return completedFuture(null);
    }
    return client
        .getAllAsync(keys, timeUntil(deadlineNanos))
        .thenAccept(values -> {
          for (int i = 0; i < keys.size(); i++) {
            if (values.get(i).found()) {
              found.put(keys.get(i), values.get(i));
            }
          }
        });
  }

  private void sweepLater(Prefix prefix, Kind kind, Map<Key, Versioned> found) {
    if (!found.isEmpty() && beingSwept.add(prefix)) {
      Map<Key, Version> versions = new HashMap<>();
      found.forEach((key, mark) -> versions.put(key, mark.version()));
      Future<?> _ =
          after(
              Caller.RECONNECT_TIME.plus(kind.beat),
              () -> {
                beingSwept.remove(prefix);
                versions.forEach(this::removeIfUnchanged);
              });
    }
  }

  /** If this fails, the next read finds the mark again. */
  private void removeIfUnchanged(Key key, Version version) {
    Future<?> _ = client.write(key, null, Condition.ifVersion(version), WRITE_TIME);
  }

  /** Ends when it is time to read the marks again. */
  CompletableFuture<Void> pause() {
    CompletableFuture<Void> over = new CompletableFuture<>();
    Future<?> _ = after(POLL_TIME, () -> over.complete(null));
    return over;
  }

  /** Ends once the removals under way have had one try. For any thread. */
  CompletableFuture<Void> removalsTried() {
    return CompletableFuture.allOf(removals.values().toArray(CompletableFuture<?>[]::new));
  }

  private Future<?> after(Duration time, Runnable task) {
    return loop.schedule(task, time.toNanos(), TimeUnit.NANOSECONDS);
  }

  private Duration timeUntil(long deadlineNanos) {
    return Duration.ofNanos(Math.max(1, deadlineNanos - clock.nanos()));
  }

  /** One transaction's mark. Its writes go one at a time. */
  final class Mark {
    private final int slot = slots.nextClearBit(0);
    private final String id = writer + "/" + ++lastId;
    private final Key key;
    private final Kind kind;
    private CompletableFuture<?> lastWrite = completedFuture(null);
    private @Nullable Future<?> nextBeat;
    private Bytes content = Bytes.EMPTY;
    private long beats;
    private long scope;
    private boolean mayExist;
    private boolean ended;

    private Mark(Prefix prefix, Kind kind) {
      this.key = Key.of(prefix.asKey().toUtf8() + writer + "/" + slot);
      this.kind = kind;
      slots.set(slot);
    }

    /** The future fails with a {@link BadCommand} that says why, unless it is committed. */
    CompletableFuture<Void> put(Bytes newContent, long deadlineNanos) {
      content = newContent;
      return write(deadlineNanos)
          .thenAccept(outcome -> {
            String failed = "the " + kind + " could not be marked in the cluster: ";
            if (outcome instanceof WriteOutcome.Refused refused) {
              throw new BadCommand(failed + refused.detail());
            } else if (outcome instanceof WriteOutcome.Unknown unknown) {
              throw new BadCommand(failed + unknown.detail());
            }
          });
    }

    /** See {@link Entry#scope}. This write is no beat. */
    void narrowTo(long newScope) {
      scope = newScope;
      Future<?> _ = write(clock.nanos() + WRITE_TIME.toNanos());
    }

    private CompletableFuture<WriteOutcome> write(long deadlineNanos) {
      Bytes value = Bytes.wrap(CODEC.encode(new Entry(id, beats, content, scope)));
      CompletableFuture<WriteOutcome> written =
          lastWrite.thenCompose(
              _ -> client.write(key, value, Condition.always(), timeUntil(deadlineNanos)));
      lastWrite =
          written.handle((outcome, _) -> {
            mayExist |= !(outcome instanceof WriteOutcome.Refused);
            stopBeating();
            if (!ended) {
              nextBeat = after(kind.beat, this::beat);
            }
            return null;
          });
      return written;
    }

    private void beat() {
      if (lastWrite.isDone()) {
        beats++;
        Future<?> _ = write(clock.nanos() + WRITE_TIME.toNanos());
      }
    }

    private void stopBeating() {
      if (nextBeat != null) {
        nextBeat.cancel(false);
      }
    }

    /** Its transaction has ended. */
    void remove() {
      end();
      CompletableFuture<?> tried = lastWrite.thenCompose(_ -> delete());
      removals.put(id, tried);
      Future<?> _ = tried.whenComplete((_, _) -> removals.remove(id));
    }

    /** Its connection has ended, and its client may come back. */
    void leave() {
      end();
      Future<?> _ = after(Caller.RECONNECT_TIME, this::remove);
    }

    private void end() {
      ended = true;
      content = Bytes.EMPTY;
      stopBeating();
    }

    private CompletableFuture<Void> delete() {
      if (!mayExist) {
        slots.clear(slot);
        return completedFuture(null);
      }
      return client
          .write(key, null, Condition.always(), WRITE_TIME)
          .thenAccept(outcome -> {
            if (outcome instanceof WriteOutcome.Committed) {
              slots.clear(slot);
            } else {
              Future<?> _ = after(Kind.MULTI.beat, this::remove);
            }
          });
    }
  }
}
