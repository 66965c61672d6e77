package dev.rangefence.load;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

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
import java.util.ArrayList;
import java.util.List;

/**
 * More numbers than fit the heap, in temporary files. Those of one hash share a file, so the files
 * can be worked through one at a time.
 */
public final class Buckets implements Closeable {
  private final List<FileChannel> files = new ArrayList<>();
  private final List<DataOutputStream> outs = new ArrayList<>();

  /** Takes one bucket's numbers, of which there are {@code count}, in the order of their adding. */
  @FunctionalInterface
  public interface Reader {
    void read(DataInputStream numbers, long count) throws IOException;
  }

  public Buckets(int count, Path folder) throws IOException {
    for (int i = 0; i < count; i++) {
      FileChannel file =
          FileChannel.open(
              Files.createTempFile(folder, "rangefence-import-", ""), READ, WRITE, DELETE_ON_CLOSE);
      files.add(file);
      outs.add(new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file))));
    }
  }

  /** For any thread. */
  public synchronized void add(long hash, long... numbers) {
    DataOutputStream out = outs.get(Math.floorMod(hash, outs.size()));
    try {
      for (long number : numbers) {
        out.writeLong(number);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public synchronized void forEach(Reader reader) throws IOException {
    for (int i = 0; i < files.size(); i++) {
      outs.get(i).flush();
      FileChannel file = files.get(i).position(0);
      reader.read(
          new DataInputStream(new BufferedInputStream(Channels.newInputStream(file))),
          file.size() / Long.BYTES);
    }
  }

  @Override
  public void close() throws IOException {
    for (FileChannel file : files) {
      file.close();
    }
  }
}
