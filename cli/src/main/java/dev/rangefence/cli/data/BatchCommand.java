package dev.rangefence.cli.data;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.cli.common.KeyArgument;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.client.Batch;
import dev.rangefence.client.Condition;
import dev.rangefence.client.CrossTagException;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.WriteException;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Makes one batch from its flags, and prints its version once it has committed. */
@Command(name = "batch", description = "Check and write keys under one {tag}, all or nothing.")
public final class BatchCommand extends TargetedCommand {
  @Option(
      names = "--if-version",
      arity = "2",
      paramLabel = "KEY V",
      hideParamSyntax = true,
      description = "Only if the key has this version, as 'get --json' printed it.")
  private List<String> versions = new ArrayList<>();

  @Option(names = "--if-absent", paramLabel = "KEY", description = "Only if it has no value.")
  private List<String> absent = new ArrayList<>();

  @Option(names = "--if-present", paramLabel = "KEY", description = "Only if it has a value.")
  private List<String> present = new ArrayList<>();

  @Option(names = "--if-empty", paramLabel = "PREFIX", description = "Only if no key is under it.")
  private List<String> empty = new ArrayList<>();

  @Option(
      names = "--if-unchanged",
      arity = "2",
      paramLabel = "PREFIX FILE",
      hideParamSyntax = true,
      description = "Only if the prefix is as 'list PREFIX --json' wrote it to the file.")
  private List<String> unchanged = new ArrayList<>();

  @Option(
      names = "--put",
      arity = "2",
      paramLabel = "KEY VALUE",
      hideParamSyntax = true,
      description = "Set a key's value.")
  private List<String> puts = new ArrayList<>();

  @Option(
      names = "--put-lines",
      paramLabel = "FILE",
      description = "Set the keys of a JSON Lines file, as for import; - for standard input.")
  private @Nullable Path lines;

  @Option(names = "--delete", paramLabel = "KEY", description = "Remove a key's value.")
  private List<String> deletes = new ArrayList<>();

  @Mixin private TimeoutOption timeout;

  private final Batch batch = new Batch();
  private final Set<Key> written = new HashSet<>();

  @Override
  protected void run() throws IOException, WriteException {
    try {
      addChecks();
      addWrites();
    } catch (CrossTagException mixed) {
      throw new CommandFailure(Exit.REFUSED, "refused: " + mixed.getMessage());
    }
    if (written.isEmpty()
        && List.of(versions, absent, present, empty, unchanged).stream().allMatch(List::isEmpty)) {
      throw new IllegalArgumentException("nothing to do: give a write or a check");
    }
    System.out.println(target.client(timeout.duration).commit(batch));
  }

  private void addChecks() throws IOException {
    for (int i = 0; i < versions.size(); i += 2) {
      Condition condition = VersionArgument.parse(versions.get(i + 1));
      batch.check(KeyArgument.parse(versions.get(i)), condition);
    }
    absent.forEach(key -> batch.check(KeyArgument.parse(key), Condition.ifAbsent()));
    present.forEach(key -> batch.check(KeyArgument.parse(key), Condition.ifPresent()));
    empty.forEach(prefix -> batch.checkEmpty(new Prefix(KeyArgument.parse(prefix))));
    for (int i = 0; i < unchanged.size(); i += 2) {
      Prefix prefix = new Prefix(KeyArgument.parse(unchanged.get(i)));
      batch.checkUnchanged(readListing(prefix, Path.of(unchanged.get(i + 1))));
    }
  }

  private static Listing readListing(Prefix prefix, Path file) throws IOException {
    List<Listing.Item> items = new ArrayList<>();
    try (InputStream in = Files.newInputStream(file)) {
      Line[] listed = new ObjectMapper().readValue(in, Line[].class);
      for (Line line : listed == null ? new Line[1] : listed) {
        if (line == null || !prefix.matches(line.toKey())) {
          throw notAListing(prefix, file, null);
        }
        items.add(new Listing.Item(line.toKey(), Line.versionOf(line.version())));
      }
    } catch (JsonProcessingException malformed) {
      throw notAListing(prefix, file, malformed);
    }
    return new Listing(ListCursor.of(prefix), items, false);
  }

  private static IllegalArgumentException notAListing(
      Prefix prefix, Path file, @Nullable Exception cause) {
    return new IllegalArgumentException(
        file + " is not what 'list " + prefix + " --json' prints", cause);
  }

  private void addWrites() throws IOException {
    for (int i = 0; i < puts.size(); i += 2) {
      batch.put(once(KeyArgument.parse(puts.get(i))), Bytes.utf8(puts.get(i + 1)));
    }
    deletes.forEach(key -> batch.delete(once(KeyArgument.parse(key))));
    if (lines != null && lines.toString().equals("-")) {
      putAll(new LineReader("standard input", System.in, false));
    } else if (lines != null) {
      try (InputStream in = Files.newInputStream(lines)) {
        putAll(new LineReader(lines.toString(), in, false));
      }
    }
  }

  /** Reads no further than it takes for the client to refuse the batch as too large. */
  private void putAll(LineReader reader) throws IOException {
    long bytes = 0;
    while (bytes <= Limits.MAX_BATCH_BYTES && written.size() <= Limits.MAX_BATCH_KEYS) {
      LineReader.Entry entry = reader.next();
      if (entry == null) {
        return;
      }
      batch.put(once(entry.key()), entry.value());
      bytes += entry.value().length();
    }
  }

  /** Flags of different kinds have no order that could say which of two writes counts. */
  private Key once(Key key) {
    if (!written.add(key)) {
      throw new IllegalArgumentException("the batch writes " + key + " twice");
    }
    return key;
  }
}
