package dev.rangefence.cli.data;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteException;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * The versions that an import's writes got, in a temporary file. An operator may give up
 * acknowledged writes while it runs, so at its end it asks storage for each key's stamp (S2). That
 * tells a later write or delete from a loss, moves no value, and needs no right to read.
 */
final class Receipts implements Closeable {
  private static final int MAX_OPEN = 128;
  private static final Duration PAUSE = Duration.ofMillis(100);

  private record Question(
      int line, Version written, Batch check, CompletableFuture<BatchOutcome> answer) {}

  private final FileChannel file;
  private final DataOutputStream out;
  private long count;

  Receipts(Path folder) throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile(folder, "rangefence-import-", ""), READ, WRITE, DELETE_ON_CLOSE);
    out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
  }

  void note(Entry entry, Version written) {
    try {
      out.writeInt(entry.line());
      out.writeLong(written.value());
      out.writeInt(entry.key().length());
      out.write(Raw.array(entry.key()));
      count++;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Fails unless storage has each write, or a later one of its key. */
  void requireKept(RangefenceClient client) throws IOException, WriteException {
    out.flush();
    var in =
        new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))));
    Progress progress = new Progress("confirmed", count);
    Queue<Question> open = new ArrayDeque<>();
    long lost = 0;
    int firstLost = 0;
    for (long unasked = count; unasked > 0 || !open.isEmpty(); ) {
      for (; unasked > 0 && open.size() < MAX_OPEN; unasked--) {
        open.add(ask(in, client));
      }
      Question oldest = open.remove();
      Version stamp = stampFor(oldest, client);
      // No write has a token's first version, which is the stamp of a key that has left no trace.
      if (oldest.written().isAbove(stamp) || stamp.sequence() == 0) {
        firstLost = lost == 0 ? oldest.line() : firstLost;
        lost++;
      } else {
        progress.add(0);
      }
    }
    if (lost > 0) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          "storage no longer has %d of the lines that were written, of which the first is line %d."
                  .formatted(lost, firstLost)
              + " Either 'accept-loss' or 'recover' has given them up, and they must be imported"
              + " again, or their keys have been deleted since");
    }
    progress.finish();
  }

  private static Question ask(DataInputStream in, RangefenceClient client) throws IOException {
    int line = in.readInt();
    Version written = new Version(in.readLong());
    Batch check = new Batch().checkStamp(Key.wrap(in.readNBytes(in.readInt())), written);
    return new Question(line, written, check, client.write(check));
  }

  /** The batch writes nothing, so it may be repeated whatever its outcome was. */
  private static Version stampFor(Question question, RangefenceClient client)
      throws WriteException {
    long startNanos = System.nanoTime();
    BatchOutcome outcome = question.answer().join();
    while ((outcome instanceof BatchOutcome.Refused || outcome instanceof BatchOutcome.Unknown)
        && client.writeTimeout().minusNanos(System.nanoTime() - startNanos).isPositive()) {
      Waiting.sleep(PAUSE);
      outcome = client.write(question.check()).join();
    }
    if (outcome instanceof BatchOutcome.Conflict other) {
      return other.current();
    }
    outcome.orThrow();
    return question.written();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
