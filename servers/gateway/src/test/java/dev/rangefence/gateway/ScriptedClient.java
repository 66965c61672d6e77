package dev.rangefence.gateway;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Batches;
import dev.rangefence.client.ClientStats;
import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.Location;
import dev.rangefence.client.Page;
import dev.rangefence.client.ProvisionalReader;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Reason;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.ValueReader;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Absence;
import dev.rangefence.core.internal.Change;
import dev.rangefence.protocol.Condition.IfStamp;
import dev.rangefence.protocol.Fingerprint;
import dev.rangefence.protocol.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;

/** A client over a map. While {@link #holding}, a test decides when each operation takes effect. */
final class ScriptedClient implements RangefenceClient {
  private static final Version GUARD = new Version(1L << 60);

  record Held(Duration timeout, Runnable finish) {}

  final Map<Key, Versioned> table = new HashMap<>();
  final Map<Key, WriteOutcome> failing = new HashMap<>();
  final List<Held> held = new ArrayList<>();
  boolean holding;

  int keysPerPage = Integer.MAX_VALUE;
  int largeValuesFetched;
  int valuesInSnapshots;
  final Map<Key, Version> stamps = new HashMap<>();
  private long lastVersion = GUARD.value();

  @Override
  public CompletableFuture<List<Versioned>> getAllAsync(List<Key> keys, Duration timeout) {
    return run(timeout, () -> keys.stream().map(this::find).toList());
  }

  /** Announces large values first, as the real client does. */
  @Override
  public CompletableFuture<Integer> readInPlace(
      List<Key> keys, ValueReader reader, Duration timeout) {
    for (int index = 0; index < keys.size(); index++) {
      int length = find(keys.get(index)).length();
      if (length >= LargeReads.LARGE_BYTES) {
        try {
          ((ProvisionalReader) reader).coming(index, length);
        } catch (RuntimeException thrown) {
          return CompletableFuture.failedFuture(thrown);
        }
        largeValuesFetched++;
      }
    }
    return RangefenceClient.super.readInPlace(keys, reader, timeout);
  }

  @Override
  public CompletableFuture<WriteOutcome> write(
      Key key, Bytes value, Condition condition, Duration timeout) {
    return run(
        timeout, () -> failing.containsKey(key) ? failing.get(key) : apply(key, value, condition));
  }

  private Versioned find(Key key) {
    return table.getOrDefault(
        key, new Versioned(Bytes.EMPTY, Absence.upTo(new Version(lastVersion))));
  }

  private boolean hasEnded(Key key, Version absence) {
    return Absence.hasBound(absence) && !Absence.lasts(absence, stamps.getOrDefault(key, GUARD));
  }

  private WriteOutcome apply(Key key, Bytes value, Condition condition) {
    boolean holds =
        switch (condition) {
          case Condition.Always _ -> true;
          case Condition.IfAbsent _ -> !find(key).found();
          case Condition.IfPresent _ -> find(key).found();
          case Condition.IfVersion(Version version) ->
              find(key).version().equals(version) && !hasEnded(key, version);
        };
    if (!holds) {
      return new WriteOutcome.Conflict(find(key).version());
    }
    Version version = new Version(++lastVersion);
    stamps.put(key, version);
    table.compute(key, (_, _) -> value == null ? null : new Versioned(value, version));
    return new WriteOutcome.Committed(version);
  }

  private <T> CompletableFuture<T> run(Duration timeout, Supplier<T> effect) {
    if (!holding) {
      return CompletableFuture.completedFuture(effect.get());
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    held.add(new Held(timeout, () -> result.complete(effect.get())));
    return result;
  }

  @Override
  public CompletableFuture<BatchOutcome> write(Batch batch, Duration timeout) {
    Transaction sent = Batches.onWire(batch);
    return run(timeout, () -> apply(sent));
  }

  private BatchOutcome apply(Transaction batch) {
    if (failing.get(batch.anyKey()) instanceof WriteOutcome.Refused(Reason why, String detail)) {
      return new BatchOutcome.Refused(why, detail);
    } else if (failing.get(batch.anyKey())
        instanceof WriteOutcome.Unknown(Reason why, String detail)) {
      return new BatchOutcome.Unknown(why, detail);
    }
    for (Transaction.KeyCheck check : batch.keyChecks()) {
      Version current =
          check.condition() instanceof IfStamp
              ? stamps.getOrDefault(check.key(), new Version(1))
              : find(check.key()).version();
      Version absence = check.boundedAbsence();
      if (!check.condition().allows(current)
          || (absence != null && hasEnded(check.key(), absence))) {
        return new BatchOutcome.Conflict(check.key(), current);
      }
    }
    for (Transaction.PrefixCheck check : batch.prefixChecks()) {
      Fingerprint found = Fingerprint.EMPTY;
      for (Key key : table.keySet().stream().filter(check.prefix()::matches).sorted().toList()) {
        found = found.plus(key, find(key).version());
      }
      if (!found.equals(check.expected())) {
        return new BatchOutcome.Conflict(
            check.prefix().asKey(), Absence.upTo(new Version(lastVersion)));
      }
    }
    Version version = new Version(++lastVersion);
    List<Key> removed = new ArrayList<>();
    for (Change change : batch.changes()) {
      stamps.put(change.key(), version);
      if (change.value() != null) {
        table.put(change.key(), new Versioned(change.value(), version));
      } else if (table.remove(change.key()) != null) {
        removed.add(change.key());
      }
    }
    return new BatchOutcome.Committed(version, removed);
  }

  @Override
  public CompletableFuture<Listing> listPageAsync(ListCursor cursor, Duration timeout) {
    return run(timeout, () -> pageAt(cursor));
  }

  private Listing pageAt(ListCursor cursor) {
    List<Key> rest =
        table.keySet().stream()
            .filter(cursor.prefix()::matches)
            .filter(key -> cursor.after().map(it -> key.compareTo(it) > 0).orElse(true))
            .sorted()
            .toList();
    List<Key> keys = rest.subList(0, Math.min(Math.min(keysPerPage, cursor.limit()), rest.size()));
    var items = keys.stream().map(key -> new Listing.Item(key, find(key).version())).toList();
    Listing page = new Listing(cursor, items, keys.size() < rest.size());
    return cursor.bringsValues() ? page.withValues(keys.stream().map(this::find).toList()) : page;
  }

  @Override
  public <T> T snapshot(Function<Snapshot, T> reader) {
    throw new AssertionError("the gateway never blocks");
  }

  @Override
  public <T> CompletableFuture<T> snapshotAsync(
      Function<Snapshot, ? extends CompletionStage<T>> reader, Duration timeout) {
    Snapshot view =
        new Snapshot() {
          @Override
          public List<Versioned> getAll(List<Key> keys) {
            throw new AssertionError("the gateway never blocks");
          }

          @Override
          public CompletableFuture<List<Versioned>> getAllAsync(List<Key> keys) {
            valuesInSnapshots += keys.size();
            return ScriptedClient.this.getAllAsync(keys, timeout);
          }

          @Override
          public List<Listing> listPages(List<ListCursor> cursors) {
            throw new AssertionError("the gateway never blocks");
          }

          @Override
          public CompletableFuture<List<Listing>> listPagesAsync(List<ListCursor> cursors) {
            List<CompletableFuture<Listing>> pages =
                cursors.stream()
                    .map(cursor -> ScriptedClient.this.listPageAsync(cursor, timeout))
                    .toList();
            return CompletableFuture.allOf(pages.toArray(CompletableFuture[]::new))
                .thenApply(_ -> pages.stream().map(CompletableFuture::join).toList());
          }
        };
    return reader.apply(view).toCompletableFuture();
  }

  @Override
  public CompletableFuture<Page> scan(Interval positions, Key after) {
    throw new AssertionError("the gateway does not scan");
  }

  @Override
  public CompletableFuture<Void> ready() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public Optional<Location> locate(Key key) {
    throw new AssertionError("the gateway leaves routing to its client");
  }

  @Override
  public Duration readTimeout() {
    throw new AssertionError("the gateway names every timeout");
  }

  @Override
  public Duration writeTimeout() {
    return readTimeout();
  }

  @Override
  public ClientStats stats() {
    return new ClientStats(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, Map.of());
  }

  @Override
  public void requireMayBlock() {
    throw new AssertionError("the gateway never blocks");
  }

  @Override
  public void close() {}
}
