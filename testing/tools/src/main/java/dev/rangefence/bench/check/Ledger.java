package dev.rangefence.bench.check;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Atomic numbers in a file that the generator processes of one machine map together, so that each
 * checks its reads against the writes of all. The file is sparse, and every number starts at 0.
 */
public final class Ledger {
  private static final VarHandle NUMBER = ValueLayout.JAVA_LONG.arrayElementVarHandle();
  private static final Path MEMORY = Path.of("/dev/shm");
  private static final long ROOM_BYTES = 1L << 30;

  private final MemorySegment numbers;

  Ledger(Path file, long count) {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      numbers = channel.map(FileChannel.MapMode.READ_WRITE, 0, count * Long.BYTES, Arena.ofAuto());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** In memory if there is room, since writing a page back to a disk would stall its users. */
  public static Path newFile() throws IOException {
    boolean fits =
        Files.isWritable(MEMORY) && Files.getFileStore(MEMORY).getUsableSpace() > ROOM_BYTES;
    Path folder = fits ? MEMORY : Path.of(System.getProperty("java.io.tmpdir"));
    Path file = Files.createTempFile(folder, "rangefence-ledger-", "");
    file.toFile().deleteOnExit();
    return file;
  }

  long get(long index) {
    return (long) NUMBER.getVolatile(numbers, 0L, index);
  }

  void set(long index, long value) {
    NUMBER.setVolatile(numbers, 0L, index, value);
  }

  /** Returns the sum. */
  long add(long index, long amount) {
    return (long) NUMBER.getAndAdd(numbers, 0L, index, amount) + amount;
  }

  void raiseTo(long index, long value) {
    long seen = get(index);
    while (seen < value && !NUMBER.compareAndSet(numbers, 0L, index, seen, value)) {
      seen = get(index);
    }
  }

  /** Sets a number that is still 0, and returns what it is then. */
  long setOnce(long index, long value) {
    return NUMBER.compareAndSet(numbers, 0L, index, 0L, value) ? value : get(index);
  }
}
