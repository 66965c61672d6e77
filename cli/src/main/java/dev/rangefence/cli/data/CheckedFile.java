package dev.rangefence.cli.data;

import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.load.Contents;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/**
 * A file that has been checked, and gives only the entries that it had then. It holds each stretch
 * back until its hash fits. A key of other contents would otherwise stay in the cluster, where no
 * later run of the right file looks for it.
 */
final class CheckedFile implements Load.Keys {
  private static final int STRETCH_BYTES = 4 << 20;
  private static final int ENTRY_BYTES = 128;

  private final ImportFile file;
  private final List<Long> hashes = new ArrayList<>();
  private final long entries;
  private final String name;
  private @Nullable LastLines lastLines;

  CheckedFile(ImportFile file) throws IOException {
    this.file = file;
    MessageDigest whole = DigestUtils.getSha256Digest();
    entries =
        readStretches(
            (stretch, hash) -> {
              hashes.add(hash);
              stretch.forEach(it -> Contents.update(whole, it.key(), it.value()));
            },
            ImportFile.NOTHING_WRITTEN);
    name = "the %d lines with hash %s".formatted(entries, HexFormat.of().formatHex(whole.digest()));
  }

  long entries() {
    return entries;
  }

  /** The same for two files only if they have the same entries. Receipts store it. */
  String name() {
    return name;
  }

  /** Gives each key with its last value. */
  @Override
  public void giveTo(BiConsumer<Key, Bytes> taker) throws IOException {
    LastLines last = lastLines();
    read(entry -> {
      if (last.isLast(entry)) {
        taker.accept(entry.key(), entry.value());
      }
    });
  }

  private LastLines lastLines() throws IOException {
    if (lastLines == null) {
      lastLines = new LastLines(entries, this::read);
    }
    return lastLines;
  }

  private void read(Consumer<Entry> taker) throws IOException {
    Iterator<Long> expected = hashes.iterator();
    readStretches(
        (stretch, hash) -> {
          if (!expected.hasNext() || !expected.next().equals(hash)) {
            throw new IllegalStateException(file.changed() + ". Put it back as it was");
          }
          stretch.forEach(taker);
        },
        file.changed());
  }

  /** Only the last stretch is short, and it may be empty. So no other file ends with the same. */
  private long readStretches(BiConsumer<List<Entry>, Long> taker, String stateIfWrong)
      throws IOException {
    Stretch stretch = new Stretch(taker);
    long count = file.read(stretch::add, stateIfWrong);
    stretch.end();
    return count;
  }

  private static final class Stretch {
    private final BiConsumer<List<Entry>, Long> taker;
    private final MessageDigest digest = DigestUtils.getSha256Digest();
    private final List<Entry> held = new ArrayList<>();
    private int bytes;

    Stretch(BiConsumer<List<Entry>, Long> taker) {
      this.taker = taker;
    }

    void add(Entry entry) {
      held.add(entry);
      Contents.update(digest, entry.key(), entry.value());
      bytes += entry.key().length() + entry.value().length() + ENTRY_BYTES;
      if (bytes >= STRETCH_BYTES) {
        end();
      }
    }

    void end() {
      taker.accept(held, ByteBuffer.wrap(digest.digest()).getLong());
      held.clear();
      bytes = 0;
    }
  }
}
