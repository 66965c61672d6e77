package dev.rangefence.verify.load;

import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Key;
import dev.rangefence.verify.history.RecordedBatch;
import dev.rangefence.verify.history.Recorder;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A client whose every operation goes into the history, under the name that faults know it by. */
public record Actor(String name, RangefenceClient client, Recorder recorder) {
  public CompletableFuture<List<Versioned>> read(List<Key> keys) {
    return recorder.read(name, keys, () -> client.getAllAsync(keys));
  }

  /**
   * @param candidates each key under the prefix that anybody may write
   */
  public CompletableFuture<Listing> list(ListCursor cursor, List<Key> candidates) {
    return recorder.list(name, cursor, candidates, () -> client.listAsync(cursor));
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
