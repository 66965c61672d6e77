package dev.rangefence.verify.history;

import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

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
   * Notes a page of a listing, which is a look at every key that it could have shown. A key that is
   * out of order or beyond the page's bounds is noted as garbled, which no history allows.
   *
   * @param candidates each key under the prefix that anybody may write
   */
  public synchronized void listed(ListCursor cursor, Listing page, List<Key> candidates) {
    NavigableSet<Key> unlisted = new TreeSet<>(candidates);
    Key previous = cursor.after().orElse(null);
    if (previous != null) {
      unlisted.headSet(previous, true).clear();
    }
    for (Listing.Item item : page.items()) {
      Key key = item.key();
      boolean inPlace =
          cursor.prefix().matches(key) && (previous == null || previous.compareTo(key) < 0);
      long version = item.version().value();
      answers.add(
          inPlace
              ? new Answer(key, Kind.CHECK, Values.NONE, Outcome.OK, version)
              : new Answer(key, Kind.READ, Values.GARBLED, Outcome.OK, version));
      unlisted.remove(key);
      previous = key;
    }
    if (page.next().isPresent()) {
      unlisted.tailSet(page.items().getLast().key()).clear();
    }
    unlisted.forEach(key -> answers.add(new Answer(key, Kind.CHECK, Values.NONE, Outcome.OK, 0)));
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
