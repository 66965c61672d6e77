package dev.rangefence.verify.load;

import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ValueReader;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.verify.history.RecordedBatch;
import dev.rangefence.verify.history.Recorder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** A client whose every operation goes into the history, under the name that faults know it by. */
public record RecordedClient(String name, RangefenceClient client, Recorder recorder) {
  private static final Executor BLOCKING = Thread::startVirtualThread;

  public CompletableFuture<List<Versioned>> read(List<Key> keys) {
    return recorder.read(name, keys, () -> client.getAllAsync(keys));
  }

  /** Reads by the calls that lend values in place of handing them over. */
  public CompletableFuture<List<Versioned>> readInPlace(List<Key> keys) {
    return recorder.read(
        name,
        keys,
        () -> client instanceof LinkedCache linked ? borrow(linked, keys) : borrow(keys));
  }

  private static CompletableFuture<List<Versioned>> borrow(LinkedCache linked, List<Key> keys) {
    return CompletableFuture.supplyAsync(
        () ->
            linked.read(
                keys, lent -> IntStream.range(0, lent.size()).mapToObj(lent::copy).toList()),
        BLOCKING);
  }

  private CompletableFuture<List<Versioned>> borrow(List<Key> keys) {
    List<Versioned> found = new ArrayList<>();
    ValueReader copier =
        new ValueReader() {
          @Override
          public void found(int index, Version version, ByteBuffer value) {
            byte[] copy = new byte[value.remaining()];
            value.get(copy);
            found.add(index, new Versioned(Bytes.wrap(copy), version));
          }

          @Override
          public void missing(int index) {
            found.add(index, Versioned.ABSENT);
          }
        };
    return client.readInPlace(keys, copier).thenApply(_ -> found);
  }

  /**
   * Fetches one page of a listing.
   *
   * @param candidates each key under the prefix that anybody may write
   */
  public CompletableFuture<Listing> list(ListCursor cursor, List<Key> candidates) {
    return recorder.list(name, cursor, candidates, () -> client.listPageAsync(cursor));
  }

  public RecordedBatch newBatch() {
    return recorder.startBatch(name);
  }

  public CompletableFuture<WriteOutcome> put(Key key, int bytes, Condition condition) {
    return recorder.put(name, key, bytes, condition, value -> client.write(key, value, condition));
  }

  public CompletableFuture<WriteOutcome> delete(Key key, Condition condition) {
    return recorder.delete(name, key, condition, () -> client.write(key, null, condition));
  }
}
