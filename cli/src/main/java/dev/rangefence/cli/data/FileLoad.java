package dev.rangefence.cli.data;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cli.common.Target;
import dev.rangefence.core.Interval;
import dev.rangefence.load.KeyCensus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.codec.digest.DigestUtils;

/** Founds a cluster from files, each of which is one piece of a {@link Load}. */
final class FileLoad implements Load.Filler {
  private static final int THREADS = Runtime.getRuntime().availableProcessors();

  /** Any may be partial here, since each share has judged its own before it wrote them. */
  private final List<ImportFile> files;

  private final Share share;
  private final Map<Integer, CheckedFile> checked = new ConcurrentHashMap<>();
  private final String source;

  /** The check comes first: a file that changes before it is hashed then gives no key. */
  FileLoad(List<ImportFile> files, Share share) throws IOException {
    this.files = files.stream().map(it -> new ImportFile(it.name(), it.opener(), true)).toList();
    this.share = share;
    share.forEach(
        files.size(), THREADS, piece -> checked.put(piece, new CheckedFile(files.get(piece))));
    source = files.size() == 1 ? nameOf(0) : nameOfAll();
  }

  void run(Target target, Duration timeout, boolean compression) {
    long total = checked.values().stream().mapToLong(CheckedFile::entries).sum();
    Load.run(
        target,
        timeout,
        new Load.Plan(source, this::nameOf, files.size(), share, compression, null),
        new Progress("imported", total),
        this);
  }

  /** Only the other shares' files can tell a share that its own belong with those that are in. */
  private String nameOfAll() throws IOException {
    String[] hashes = new String[files.size()];
    Share.ALL.forEach(files.size(), THREADS, piece -> hashes[piece] = files.get(piece).hash());
    return "the %d files whose contents have the hash %s"
        .formatted(files.size(), DigestUtils.sha256Hex(String.join("", hashes)));
  }

  private String nameOf(int piece) {
    return requireNonNull(checked.get(piece)).name();
  }

  @Override
  public void fill(Load load, int piece) throws IOException {
    CheckedFile file = requireNonNull(checked.get(piece));
    load.piece(piece, file.entries(), files.size() == 1 ? Interval.ALL : null, file);
  }

  /** Several files are read back by name, which shows no key that none of them has. */
  @Override
  public void checkWhole(Load load) throws IOException {
    if (files.size() == 1) {
      return;
    }
    try (KeyCensus keys = new KeyCensus()) {
      Share.ALL.forEach(
          files.size(),
          THREADS,
          piece -> {
            ImportFile file = files.get(piece);
            file.read(entry -> keys.addFromSource(entry.key()), file.changed());
          });
      if (!nameOfAll().equals(source)) {
        throw new IllegalStateException("a file changed during the import. Put it back as it was");
      }
      load.requireOnly(keys);
    }
  }
}
