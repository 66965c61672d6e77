package dev.rangefence.verify.history;

import dev.rangefence.core.Key;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.MalformedException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/** A history on disk: gzip of a name, a format version, the events and the operations. */
public final class HistoryFile {
  private static final String MAGIC = "rangefence history";
  private static final int VERSION = 1;
  private static final int BUFFER_BYTES = 1 << 16;

  private HistoryFile() {}

  public static void write(History history, Path file) throws IOException {
    try (var out =
        new DataOutputStream(
            new BufferedOutputStream(
                new GZIPOutputStream(Files.newOutputStream(file), BUFFER_BYTES), BUFFER_BYTES))) {
      out.writeUTF(MAGIC);
      out.writeInt(VERSION);
      writeAll(history.events(), Codec.of(Event.class), out);
      writeAll(history.operations(), Codec.of(Operation.class), out);
    }
  }

  public static History read(Path file) throws IOException {
    try (var raw = Files.newInputStream(file);
        var in =
            new DataInputStream(new BufferedInputStream(new GZIPInputStream(raw, BUFFER_BYTES)))) {
      if (!MAGIC.equals(in.readUTF()) || in.readInt() != VERSION) {
        throw new IOException(file + " is not a history in format " + VERSION);
      }
      Map<Key, Key> keys = new HashMap<>();
      List<Event> events = readAll(Codec.of(Event.class), in, event -> event);
      List<Operation> operations =
          readAll(
              Codec.of(Operation.class),
              in,
              read -> read.sharing(keys.computeIfAbsent(read.key(), key -> key)));
      in.readAllBytes(); // The checksum is verified at the end of the stream.
      return new History(operations, events);
    } catch (EOFException | ZipException | MalformedException e) {
      throw new IOException(file + " is not a history, or is cut short or damaged", e);
    }
  }

  private static <T> void writeAll(List<T> items, Codec<T> codec, DataOutputStream out)
      throws IOException {
    out.writeInt(items.size());
    for (T item : items) {
      byte[] bytes = codec.encode(item);
      out.writeShort(bytes.length);
      out.write(bytes);
    }
  }

  private static <T> List<T> readAll(Codec<T> codec, DataInputStream in, UnaryOperator<T> shrink)
      throws IOException {
    List<T> items = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      items.add(shrink.apply(codec.decode(in.readNBytes(in.readUnsignedShort()))));
    }
    return items;
  }
}
