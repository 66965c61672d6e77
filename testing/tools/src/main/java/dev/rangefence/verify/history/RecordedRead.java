package dev.rangefence.verify.history;

import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Collects all that is to be of one instant: the keys of a read, a page of a listing, or the steps
 * of one run of a snapshot's function. Any thread may use it.
 */
public final class RecordedRead {
  private record Answer(Key key, Kind kind, long value, Outcome outcome, long version) {}

  private final Recorder recorder;
  private final String client;
  private final long startNanos;
  private final List<Answer> answers = new ArrayList<>();

  RecordedRead(Recorder recorder, String client, long startNanos) {
    this.recorder = recorder;
    this.client = client;
    this.startNanos = startNanos;
  }

  /** Notes what {@code step} answers for {@code keys}, or else that their read failed. */
  CompletableFuture<List<Versioned>> get(List<Key> keys, CompletableFuture<List<Versioned>> step) {
    return step.whenComplete((found, _) -> {
      if (found == null) {
        failed(keys);
      } else {
        saw(keys, found);
      }
    });
  }

  public synchronized void saw(List<Key> keys, List<Versioned> found) {
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      Versioned answer = found.get(i);
      answers.add(
          new Answer(
              key, Kind.READ, Values.idOf(key, answer), Outcome.OK, answer.version().value()));
    }
  }

  /**
   * Notes a page of a listing, which is a look at every key that it could have shown.
   *
   * @param covered each key within the page's bounds that anybody may have written
   */
  public synchronized void listed(Collection<Key> covered, Map<Key, Version> page) {
    Set<Key> keys = new LinkedHashSet<>(covered);
    keys.addAll(page.keySet());
    for (Key key : keys) {
      long version = page.getOrDefault(key, Version.ABSENT).value();
      answers.add(new Answer(key, Kind.CHECK, Values.NONE, Outcome.OK, version));
    }
  }

  /** Notes an outage of {@code keys}. A step that merely makes its function run again is none. */
  public synchronized void failed(Collection<Key> keys) {
    keys.forEach(key -> answers.add(new Answer(key, Kind.READ, Values.NONE, Outcome.REFUSED, 0)));
  }

  /** Adds all that was noted to the history, as one transaction that ends now. */
  public synchronized void finish() {
    long endNanos = recorder.nanos();
    long transaction = answers.size() > 1 ? recorder.nextId() : Operation.ALONE;
    recorder.add(
        answers.stream()
            .map(it ->
                new Operation(
                    client,
                    it.key,
                    it.kind,
                    Operation.ALWAYS,
                    it.value,
                    it.outcome,
                    it.version,
                    startNanos,
                    endNanos,
                    transaction))
            .toList());
    answers.clear();
  }
}
