package dev.rangefence.storage.engine;

import dev.rangefence.core.codec.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The least that an engine may do: a restart loses everything but its checkpoints. */
public final class MemoryEngine implements Engine {
  public static final Opener OPENER = _ -> new MemoryEngine();

  private static final String FILE = "rows";
  private static final Codec<Image> IMAGE = Codec.of(Image.class);

  private record Image(List<Put> rows) {}

  private NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final Runnable onRead;
  private int openViews;

  public MemoryEngine() {
    this(() -> {});
  }

  /** Runs {@code onRead} for each row that a view fetches by its key, so that it can cost time. */
  public MemoryEngine(Runnable onRead) {
    this.onRead = onRead;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public void write(List<Edit> edits) {
    if (openViews > 0) {
      rows = new TreeMap<>(rows);
    }
    for (Edit edit : edits) {
      switch (edit) {
        case Put(byte[] key, byte[] value) -> rows.put(key, value);
        case Delete(byte[] key) -> rows.remove(key);
        case DeleteRange(byte[] from, byte[] to) -> rows.subMap(from, to).clear();
      }
    }
  }

  @Override
  public void noteLiveBytes(long bytes) {}

  @Override
  public View view() {
    NavigableMap<byte[], byte[]> seen = rows;
    openViews++;
    return new View() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        onRead.run();
        return seen.get(key);
      }

      @Override
      public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        for (Map.Entry<byte[], byte[]> row : seen.subMap(from, to).entrySet()) {
          if (!visitor.test(row.getKey(), row.getValue())) {
            return;
          }
        }
      }

      @Override
      public void close() {
        openViews--;
      }
    };
  }

  /** Half of the rows count as being on disk, so that tests take both ways. */
  @Override
  public View memoryView() {
    return new View() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        if (Arrays.hashCode(key) % 2 == 0) {
          throw new NotInMemoryException();
        }
        return rows.get(key);
      }

      @Override
      public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        throw new NotInMemoryException();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void checkpoint(Path folder) throws IOException {
    List<Put> all =
        rows.entrySet().stream().map(row -> new Put(row.getKey(), row.getValue())).toList();
    Files.write(folder.resolve(FILE), IMAGE.encode(new Image(all)));
  }

  @Override
  public void restore(Path checkpoint) throws IOException {
    rows = new TreeMap<>(Arrays::compareUnsigned);
    write(List.copyOf(IMAGE.decode(Files.readAllBytes(checkpoint.resolve(FILE))).rows()));
  }

  @Override
  public void close() {}
}
