package dev.rangefence.cli.data;

import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Stops an import at a key that has a value, which may be a revocation made since the file was. */
final class NewKeys {
  private static final int KEYS_PER_READ = 256;

  private record Place(Key key, int line) {}

  private final RangefenceClient client;
  private final List<Place> unchecked = new ArrayList<>();

  NewKeys(RangefenceClient client) {
    this.client = client;
  }

  /** False as well if it cannot tell, as for a user with prefixes. */
  static boolean isEmpty(RangefenceClient client) {
    try {
      return new Scan(client).next() == null;
    } catch (CompletionException unknown) {
      return false;
    }
  }

  void require(Entry entry) {
    unchecked.add(new Place(entry.key(), entry.line()));
    if (unchecked.size() == KEYS_PER_READ) {
      finish();
    }
  }

  /** Checks the entries that {@link #require} has put off. */
  void finish() {
    List<Versioned> answers = unchecked.isEmpty() ? List.of() : read();
    for (int i = 0; i < answers.size(); i++) {
      if (answers.get(i).found()) {
        throw new CommandFailure(
            Exit.REFUSED,
            "the key of line %d has a value already, which may be newer. Nothing was written."
                    .formatted(unchecked.get(i).line())
                + " Add --if-absent to keep such values, or --overwrite to replace them. Either"
                + " brings back keys that were deleted since the file was made. After a run that"
                + " stopped, add the one that it named");
      }
    }
    unchecked.clear();
  }

  private List<Versioned> read() {
    try {
      return client.getAll(unchecked.stream().map(Place::key).toList());
    } catch (ReadException e) {
      throw new CommandFailure(
          Exit.REFUSED,
          "cannot tell whether the keys have values: "
              + e.getMessage()
              + ". Nothing was written. With --if-absent or --overwrite an import reads nothing",
          e);
    }
  }
}
