package dev.rangefence.cli.data;

import static dev.rangefence.cli.data.ImportFile.NOTHING_WRITTEN;
import static java.util.Objects.requireNonNull;

import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.client.BulkWriter;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps an import into an open cluster from running twice. A line with no version cannot tell a key
 * that the first run never reached from one that was deleted since, so the second is refused.
 */
final class ImportMark {
  private static final String AGAIN =
      "To write them all the same, which undoes any later change or delete of their keys, add"
          + " --again";

  private final LineSample lines = new LineSample();
  private final List<Key> set = new ArrayList<>();

  /** Call it with each of the file's entries. */
  void note(Entry entry) {
    if (entry.version() == null) {
      lines.add(entry);
    }
  }

  /** Call it before the first write. It fails if it finds a line's mark, unless {@code again}. */
  void set(RangefenceClient client, boolean again) {
    List<Key> marks = lines.marks();
    String doubt = "an import of some or all of these lines has run or begun here before";
    try (BulkWriter writer = BulkWriter.of(client)) {
      for (Key mark : marks) {
        writer.put(
            mark,
            Bytes.EMPTY,
            Condition.ifAbsent(),
            outcome -> {
              if (outcome instanceof WriteOutcome.Committed) {
                set.add(mark);
              }
            });
      }
    } catch (BulkWriter.Stopped e) {
      String why = String.valueOf(requireNonNull(e.getCause()).getMessage());
      if (!why.contains(GatewayKeys.RESERVED)) {
        takeBack(client);
        throw new CommandFailure(Exit.REFUSED, why + ". " + NOTHING_WRITTEN, e);
      }
      doubt = "a server of release 0.5 cannot tell whether these lines were imported before";
    }
    if (set.size() < marks.size() && !again) {
      takeBack(client);
      throw new CommandFailure(Exit.REFUSED, doubt + ". " + NOTHING_WRITTEN + ". " + AGAIN);
    }
  }

  /** For when the import has written nothing. If this fails, the next run is only refused. */
  void takeBack(RangefenceClient client) {
    set.stream()
        .map(mark -> client.deleteAsync(mark).exceptionally(_ -> null))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
