package dev.rangefence.verify.history;

import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Reason;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Clock;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Notes each operation's start before it is sent and its end after it has returned, so that the
 * recorded interval contains the real one. Any thread may use it.
 */
public final class Recorder {
  private final Clock clock;
  private final long originNanos;
  private final OperationLog operations = new OperationLog();
  private final List<Event> events = new ArrayList<>();
  private long lastId;

  /**
   * @param id tells this recorder's values from those of any other that writes the same keys
   */
  public Recorder(Clock clock, int id) {
    this.clock = clock;
    this.originNanos = clock.nanos();
    this.lastId = (long) (id & Integer.MAX_VALUE) << Integer.SIZE;
  }

  /** The time since this was made, which is what its history is in. */
  public long nanos() {
    return clock.nanos() - originNanos;
  }

  /** Records the read that {@code send} makes of {@code keys}, which is to be of one instant. */
  public CompletableFuture<List<Versioned>> read(
      String client, List<Key> keys, Supplier<CompletableFuture<List<Versioned>>> send) {
    RecordedRead read = startRead(client, nanos());
    return send.get()
        .whenComplete((found, _) -> {
          if (found == null) {
            read.failed(keys);
          } else {
            read.saw(keys, found);
          }
          read.finish();
        });
  }

  /**
   * Records the page of a listing that {@code send} fetches.
   *
   * @param candidates each key under the prefix that anybody may write
   */
  public CompletableFuture<Listing> list(
      String client,
      ListCursor cursor,
      List<Key> candidates,
      Supplier<CompletableFuture<Listing>> send) {
    RecordedRead read = startRead(client, nanos());
    return send.get()
        .whenComplete((page, _) -> {
          if (page == null) {
            read.failed(candidates);
          } else {
            read.listed(cursor, page, candidates);
          }
          read.finish();
        });
  }

  /**
   * Records a read in several steps. Each run of {@code steps} is a transaction, also one that is
   * given up.
   *
   * @param wanted the keys that count as out if it fails
   */
  public <T> CompletableFuture<T> readInSteps(
      String name,
      RangefenceClient client,
      List<Key> wanted,
      Function<RecordedSnapshot, CompletableFuture<T>> steps) {
    long startNanos = nanos();
    return client
        .snapshotAsync(view -> {
          RecordedRead run = startRead(name, startNanos);
          return steps.apply(new RecordedSnapshot(view, run)).whenComplete((_, _) -> run.finish());
        })
        .whenComplete((_, failure) -> {
          if (failure != null) {
            RecordedRead read = startRead(name, startNanos);
            read.failed(wanted);
            read.finish();
          }
        });
  }

  /**
   * Begins the record of any other read of one instant, whose call was made at {@code startNanos}.
   */
  public RecordedRead startRead(String client, long startNanos) {
    return new RecordedRead(this, client, startNanos);
  }

  /** Begins the record of a batch, which is yet to be filled and sent. */
  public RecordedBatch startBatch(String client) {
    return new RecordedBatch(this, client);
  }

  /** Records what storage itself held, by a read that began at {@code startNanos}. */
  public void audited(List<Key> keys, List<Versioned> answers, long startNanos) {
    long endNanos = nanos();
    List<Operation> reads = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      Versioned answer = answers.get(i);
      reads.add(
          new Operation(
              "audit",
              key,
              Kind.AUDIT,
              Operation.ALWAYS,
              Values.idOf(key, answer),
              Outcome.OK,
              answer.version().value(),
              startNanos,
              endNanos));
    }
    add(reads);
  }

  /** Makes a value that no other write has, and records the put that {@code send} makes of it. */
  public CompletableFuture<WriteOutcome> put(
      String client,
      Key key,
      int bytes,
      Condition condition,
      Function<Bytes, CompletableFuture<WriteOutcome>> send) {
    long id = nextId();
    Bytes value = Values.make(key, id, bytes);
    return write(
        open(client, key, Kind.PUT, condition, id, nanos(), Operation.ALONE),
        condition,
        () -> send.apply(value));
  }

  /** Records the delete that {@code send} makes. */
  public CompletableFuture<WriteOutcome> delete(
      String client, Key key, Condition condition, Supplier<CompletableFuture<WriteOutcome>> send) {
    return write(
        open(client, key, Kind.DELETE, condition, Values.NONE, nanos(), Operation.ALONE),
        condition,
        send);
  }

  /** Notes something that is about to be done to the cluster. */
  public synchronized Event note(Event.Kind kind, String text) {
    events.add(new Event(nanos(), kind, text));
    return events.getLast();
  }

  /**
   * Takes over what another process on this machine recorded. Processes share the monotonic clock,
   * so only the origins differ.
   */
  public void adopt(History other, long otherOriginNanos) {
    long shift = otherOriginNanos - originNanos;
    for (Operation operation : other.operations()) {
      add(List.of(operation.between(operation.startNanos() + shift, operation.endNanos() + shift)));
    }
  }

  /** The clock's reading when this was made. */
  public long originNanos() {
    return originNanos;
  }

  /** All so far, on the heap. Writes that are still open have an unknown outcome. */
  public History history() {
    return new History(since(Long.MIN_VALUE).toList(), events());
  }

  /**
   * The operations of {@link #history} that began at {@code fromNanos} or later, piece by piece.
   */
  public Stream<Operation> since(long fromNanos) {
    return operations.view().since(fromNanos);
  }

  /** Writes the {@link #history} as a {@link HistoryFile}, piece by piece. */
  public void save(Path file) throws IOException {
    OperationLog.View all = operations.view();
    HistoryFile.write(events(), all.size(), all.since(Long.MIN_VALUE), Files.newOutputStream(file));
  }

  private synchronized List<Event> events() {
    return List.copyOf(events);
  }

  /** An operation that is about to be sent. Its outcome is unknown until it returns. */
  static Operation open(
      String client,
      Key key,
      Kind kind,
      Condition condition,
      long value,
      long nanos,
      long transaction) {
    long required =
        switch (condition) {
          case Condition.Always _ -> Operation.ALWAYS;
          case Condition.IfAbsent _ -> Version.ABSENT.value();
          case Condition.IfPresent _ -> Operation.IF_PRESENT;
          case Condition.IfVersion(Version version) -> version.value();
        };
    return new Operation(
        client, key, kind, required, value, Outcome.UNKNOWN, 0, nanos, nanos, transaction);
  }

  private CompletableFuture<WriteOutcome> write(
      Operation open, Condition condition, Supplier<CompletableFuture<WriteOutcome>> send) {
    int place = add(List.of(open));
    return send.get()
        .whenComplete((outcome, _) -> {
          long endNanos = nanos();
          Operation done =
              switch (outcome) {
                case WriteOutcome.Committed(Version made) -> open.committed(made.value(), endNanos);
                case WriteOutcome.Conflict(Version current)
                    when current.isAbsent() && namesAnAbsence(condition) ->
                    open.sawAbsence(endNanos);
                case WriteOutcome.Conflict(Version current) ->
                    open.ended(Outcome.CONFLICT, current.value(), endNanos);
                case WriteOutcome.Refused _ -> open.ended(Outcome.REFUSED, 0, endNanos);
                case WriteOutcome.Unknown(Reason why, _) -> open.unknown(why, endNanos);
                case null -> open;
              };
          replace(place, List.of(done));
        });
  }

  /**
   * Such a condition may fail though the key still has no value (C12). All that the conflict then
   * claims is that the key has none.
   */
  private static boolean namesAnAbsence(Condition condition) {
    return condition instanceof Condition.IfVersion(Version version) && version.isAbsent();
  }

  /** A number for a value or a transaction, which no other has. */
  synchronized long nextId() {
    lastId++;
    return lastId;
  }

  /** Returns the place of the first, for {@link #replace}. */
  int add(List<Operation> more) {
    return operations.add(more);
  }

  void replace(int place, List<Operation> ended) {
    operations.replace(place, ended);
  }

  /** That the key is as it was found. A history does not say which absence a write rested on. */
  public static Condition conditionOn(Versioned seen) {
    return seen.found() ? Condition.ifVersion(seen.version()) : Condition.ifAbsent();
  }
}
