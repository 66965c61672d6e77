package dev.rangefence.cli.data;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cli.common.Target;
import dev.rangefence.cli.data.ImportFile.Summary;
import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/** Founds a cluster from files, each of which is one piece of a {@link Load}. */
final class FileLoad {
  private final List<ImportFile> files;
  private final Share share;
  private final Map<Integer, Summary> checked = new ConcurrentHashMap<>();

  /** Checks the files of this share. It never opens the others. */
  FileLoad(List<ImportFile> files, Share share) throws IOException {
    this.files = files;
    this.share = share;
    share.forEach(
        files.size(),
        Runtime.getRuntime().availableProcessors(),
        piece ->
            checked.put(piece, files.get(piece).summarize(_ -> {}, ImportFile.NOTHING_WRITTEN)));
  }

  void run(Target target, Duration timeout, boolean compression) {
    long total = checked.values().stream().mapToLong(Summary::entries).sum();
    Load.run(
        target,
        timeout,
        new Load.Plan(source(), files.size(), share, compression),
        new Progress("imported", total),
        this::write);
  }

  /** Shares that list the files in different orders would leave some out. */
  private String source() {
    if (files.size() == 1) {
      return String.valueOf(checked.get(0));
    }
    List<String> names = files.stream().map(file -> new File(file.name()).getName()).toList();
    return "the %d files whose names have the hash %s"
        .formatted(files.size(), DigestUtils.sha256Hex(String.join("/", names)));
  }

  private void write(Load load, int piece) throws IOException {
    Summary summary = requireNonNull(checked.get(piece));
    Interval positions = files.size() == 1 ? Interval.ALL : null;
    load.piece(
        piece,
        summary.toString(),
        summary.entries(),
        positions,
        new LastValues(files.get(piece), summary));
  }

  /** Each key of a file with its last value, if the file is still as it was checked. */
  private static final class LastValues implements Load.Keys {
    private final ImportFile file;
    private final Summary checked;
    private @Nullable Predicate<Entry> isLast;

    LastValues(ImportFile file, Summary checked) {
      this.file = file;
      this.checked = checked;
    }

    @Override
    public void giveTo(BiConsumer<Key, Bytes> taker) throws IOException {
      Predicate<Entry> counts =
          isLast == null ? file.lastLines(checked.entries(), file.changed()) : isLast;
      isLast = counts;
      Consumer<Entry> give =
          entry -> {
            if (counts.test(entry)) {
              taker.accept(entry.key(), entry.value());
            }
          };
      if (!file.summarize(give, file.changed()).equals(checked)) {
        throw new IOException(file.changed());
      }
    }
  }
}
