package dev.rangefence.cli.data;

import static dev.rangefence.cli.data.ImportFile.NOTHING_WRITTEN;
import static java.util.Objects.requireNonNull;

import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.client.BulkWriter;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.control.admin.ImportMarks;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.store.load.Digest;

/**
 * Keeps an import into an open cluster from running twice. A line with no version cannot tell a key
 * that the first run never reached from one that was deleted since, so the second is refused.
 */
final class ImportMark {
  private static final String AGAIN =
      "To write them all the same, which undoes any later change or delete of their keys, add"
          + " --again";

  private Digest lines = Digest.EMPTY;
  private boolean needed;
  private boolean set;

  /** Call it with each of the file's entries. */
  void note(Entry entry) {
    lines = lines.plus(Digest.of(entry.key(), entry.value()));
    needed |= entry.version() == null;
  }

  /** Call it before the first write. It fails if the lines have been imported, unless again. */
  void set(RangefenceClient client, boolean again) {
    if (!needed) {
      return;
    }
    try (BulkWriter writer = BulkWriter.of(client)) {
      writer.put(
          key(),
          Bytes.EMPTY,
          Condition.ifAbsent(),
          outcome -> set = outcome instanceof WriteOutcome.Committed);
    } catch (BulkWriter.Stopped e) {
      String why = String.valueOf(requireNonNull(e.getCause()).getMessage());
      if (!why.contains(GatewayKeys.RESERVED)) {
        throw new CommandFailure(Exit.REFUSED, why + ". " + NOTHING_WRITTEN, e);
      }
      refuseUnless(again, "a server of release 0.5 cannot tell whether these lines were imported");
    }
    refuseUnless(set || again, "an import of these very lines has run or begun here before");
  }

  /** For when the import has written nothing. If this fails, the next run is only refused. */
  void takeBack(RangefenceClient client) {
    if (set) {
      client.deleteAsync(key()).exceptionally(_ -> null).join();
    }
  }

  private static void refuseUnless(boolean allowed, String why) {
    if (!allowed) {
      throw new CommandFailure(Exit.REFUSED, why + ". " + NOTHING_WRITTEN + ". " + AGAIN);
    }
  }

  private Key key() {
    return ImportMarks.of(lines.sum());
  }
}
