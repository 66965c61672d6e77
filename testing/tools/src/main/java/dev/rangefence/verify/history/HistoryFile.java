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
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/** A history on disk: gzip of a name, a format version, the events and the operations. */
public final class HistoryFile {
  private static final String MAGIC = "rangefence history";
  private static final int VERSION = 2;
  private static final int BUFFER_BYTES = 1 << 16;

  private HistoryFile() {}

  public static void write(History history, Path file) throws IOException {
    List<Operation> all = history.operations();
    write(history.events(), all.size(), all.stream(), Files.newOutputStream(file));
  }

  /** Closes {@code raw}. */
  static void write(List<Event> events, int count, Stream<Operation> operations, OutputStream raw)
      throws IOException {
    try (raw;
        var out =
            new DataOutputStream(
                new BufferedOutputStream(new GZIPOutputStream(raw, BUFFER_BYTES), BUFFER_BYTES))) {
      out.writeUTF(MAGIC);
      out.writeInt(VERSION);
      writeAll(events.size(), events.iterator(), Codec.of(Event.class), out);
      writeAll(count, operations.iterator(), Codec.of(Operation.class), out);
    }
  }

  public static History read(Path file) throws IOException {
    return read(Files.newInputStream(file), file.toString());
  }

  /** Closes {@code raw}, which errors call {@code file}. */
  static History read(InputStream raw, String file) throws IOException {
    try (raw;
        var in =
            new DataInputStream(new BufferedInputStream(new GZIPInputStream(raw, BUFFER_BYTES)))) {
      int version = MAGIC.equals(in.readUTF()) ? in.readInt() : 0;
      if (version < 1 || version > VERSION) {
        throw new IOException(file + " is not a history in format 1 to " + VERSION);
      }
      Map<Key, Key> keys = new HashMap<>();
      List<Event> events = readAll(in, Codec.of(Event.class)::decode);
      // Format 1 lacks the last field, in which zero stands for no transaction.
      int missingBytes = version == 1 ? Long.BYTES : 0;
      Codec<Operation> codec = Codec.of(Operation.class);
      List<Operation> operations =
          readAll(
              in,
              bytes -> {
                Operation read = codec.decode(Arrays.copyOf(bytes, bytes.length + missingBytes));
                return read.sharing(keys.computeIfAbsent(read.key(), key -> key));
              });
      in.readAllBytes(); // The checksum is verified at the end of the stream.
      return new History(operations, events);
    } catch (EOFException | ZipException | MalformedException e) {
      throw new IOException(file + " is not a history, or is cut short or damaged", e);
    }
  }

  private static <T> void writeAll(
      int count, Iterator<T> items, Codec<T> codec, DataOutputStream out) throws IOException {
    out.writeInt(count);
    while (items.hasNext()) {
      byte[] bytes = codec.encode(items.next());
      out.writeShort(bytes.length);
      out.write(bytes);
    }
  }

  private static <T> List<T> readAll(DataInputStream in, Function<byte[], T> decode)
      throws IOException {
    List<T> items = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      items.add(decode.apply(in.readNBytes(in.readUnsignedShort())));
    }
    return items;
  }
}
