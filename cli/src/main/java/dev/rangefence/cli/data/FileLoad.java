package dev.rangefence.cli.data;

import dev.rangefence.cli.common.Target;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.load.Contents;
import dev.rangefence.load.KeyCensus;
import dev.rangefence.load.Run;
import dev.rangefence.load.Scratch;
import dev.rangefence.load.SortedKeys;
import dev.rangefence.store.load.Digest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.function.IOFunction;

/** Founds a cluster from files, each of which is one piece of a {@link Load}. */
final class FileLoad implements Load.Filler {
  private static final int THREADS = Runtime.getRuntime().availableProcessors();

  /** Any may be partial here, since each share has judged its own before it wrote them. */
  private final List<ImportFile> files;

  private final Share share;
  private final Scratch scratch;
  private final boolean compression;
  private final List<CheckedFile> own;
  private final String source;

  FileLoad(List<ImportFile> files, Share share, boolean compression, Scratch scratch)
      throws IOException {
    this.files = files.stream().map(it -> new ImportFile(it.name(), it.opener(), true)).toList();
    this.share = share;
    this.scratch = scratch;
    this.compression = compression;
    own =
        new FileSorter(
                scratch,
                (_, value) -> compression ? Compression.compress(value) : value,
                new Progress("sorted", 0))
            .sort(files, share);
    source =
        files.size() == 1
            ? checked(0).name()
            : nameOfAll(
                piece -> share.has(piece) ? checked(piece).hash() : files.get(piece).hash());
  }

  void run(Target target, Duration timeout) {
    long total = own.stream().mapToLong(CheckedFile::entries).sum();
    Load.run(
        target,
        timeout,
        new Load.Plan(source, piece -> checked(piece).name(), files.size(), share, compression),
        new Progress("imported", total),
        this);
  }

  /** Only the other shares' files can tell a share that its own belong with those that are in. */
  private String nameOfAll(IOFunction<Integer, String> hashOfPiece) throws IOException {
    String[] hashes = new String[files.size()];
    Share.ALL.forEach(files.size(), THREADS, piece -> hashes[piece] = hashOfPiece.apply(piece));
    return "the %d files whose contents have the hash %s"
        .formatted(files.size(), DigestUtils.sha256Hex(String.join("", hashes)));
  }

  private CheckedFile checked(int piece) {
    return own.get(piece / share.of());
  }

  private static List<Load.Keys> partsOf(List<CheckedFile> some) {
    SortedKeys keys = new SortedKeys(some.stream().flatMap(it -> it.runs().stream()).toList());
    return IntStream.range(0, Run.PARTS.size())
        .<Load.Keys>mapToObj(part -> taker -> keys.give(part, taker))
        .toList();
  }

  @Override
  public Load.Piece piece(int number) {
    return pieceOf(List.of(checked(number)));
  }

  /** Merged, the files give storage each stretch of keys just once. */
  @Override
  public List<Load.Bundle> bundles(Share ownShare, int pieces) {
    return List.of(new Load.Bundle(ownShare.pieces(pieces), pieceOf(own)));
  }

  private Load.Piece pieceOf(List<CheckedFile> some) {
    long size = some.stream().mapToLong(CheckedFile::entries).sum();
    return new Load.Piece(size, Interval.ALL, some.size() == files.size(), partsOf(some));
  }

  @Override
  public List<Key> marks() {
    return own.stream().flatMap(file -> file.marks().stream()).toList();
  }

  @Override
  public void checkWhole(Load load) throws IOException {
    if (files.size() > 1 && load.isDirect()) {
      requireExactlyAll(load);
    } else if (files.size() > 1) {
      requireNoStranger(load);
    }
  }

  /** Sorts all files again, with a hash in the place of each value. */
  private void requireExactlyAll(Load load) throws IOException {
    List<CheckedFile> all =
        new FileSorter(
                scratch,
                (key, value) ->
                    Bytes.wrap(
                        ByteBuffer.allocate(Long.BYTES)
                            .putLong(Digest.of(key, value).sum())
                            .array()),
                new Progress("checked", 0))
            .sort(files, Share.ALL);
    requireUnchanged(piece -> all.get(piece).hash());
    List<Load.Keys> parts = partsOf(all);
    load.requireExactly(
        parts.size(),
        part -> {
          Contents wanted = new Contents();
          parts.get(part).giveTo((_, hash) -> wanted.add(new Digest(1, hash.asBuffer().getLong())));
          return wanted.digest();
        });
  }

  /** The files have been read back by name, which shows no key that none of them has. */
  private void requireNoStranger(Load load) throws IOException {
    try (KeyCensus keys = new KeyCensus(scratch.folder())) {
      Share.ALL.forEach(
          files.size(),
          THREADS,
          piece -> {
            ImportFile file = files.get(piece);
            file.read(entry -> keys.addFromSource(entry.key()), file.changed());
          });
      requireUnchanged(piece -> files.get(piece).hash());
      load.requireOnly(keys);
    }
  }

  private void requireUnchanged(IOFunction<Integer, String> hashOfPiece) throws IOException {
    if (!nameOfAll(hashOfPiece).equals(source)) {
      throw new IllegalStateException("a file changed during the import. Put it back as it was");
    }
  }
}
