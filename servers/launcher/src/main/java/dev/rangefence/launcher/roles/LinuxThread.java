package dev.rangefence.launcher.roles;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One of this process's threads, as Linux's scheduler knows it. Reading fails once it has ended.
 */
record LinuxThread(long id) {
  static final int SCHED_OTHER = 0;
  static final int SCHED_BATCH = 3;
  static final int SCHED_IDLE = 5;

  private static final Path THREADS = Path.of("/proc/self/task");
  private static final @Nullable CallNumbers CALLS =
      Map.of("amd64", new CallNumbers(314, 203, 204), "aarch64", new CallNumbers(274, 122, 123))
          .get(System.getProperty("os.arch"));

  // Places in a thread's stat file, counted from the field after its name.
  private static final int NICE_FIELD = 16;
  private static final int CORE_FIELD = 36;
  private static final int POLICY_FIELD = 38;

  // The size of struct sched_attr, and places in it.
  private static final int ATTR_BYTES = 48;
  private static final int POLICY_AT = 4;
  private static final int NICE_AT = 16;
  private static final int SLICE_AT = 24;

  private static final int MASK_BYTES = 1024;

  private record CallNumbers(long setAttributes, long setCores, long getCores) {}

  /**
   * @param core where it last ran
   */
  record State(int policy, int nice, int core) {}

  /** How long it has run, and how long it has waited for a core. */
  record Times(long ranNanos, long waitedNanos) {
    static final Times NONE = new Times(0, 0);

    Times since(Times earlier) {
      return new Times(ranNanos - earlier.ranNanos, waitedNanos - earlier.waitedNanos);
    }
  }

  /** Apart, so that nothing is linked on other systems. */
  private static final class Library {
    static final MethodHandle SYSCALL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
  }

  static boolean isSupported() {
    return CALLS != null && Files.isDirectory(THREADS);
  }

  /** The first thread, which keeps the terms that the process was started under. */
  static LinuxThread first() {
    return new LinuxThread(ProcessHandle.current().pid());
  }

  /** Whether a thread that was given a nice value may return to 0. It tries, on one of its own. */
  static boolean mayRaiseRanks() {
    LinuxThread caller = new LinuxThread(0);
    return CompletableFuture.supplyAsync(
            () -> caller.schedule(SCHED_OTHER, 1, 0) && caller.schedule(SCHED_OTHER, 0, 0),
            Thread.ofPlatform().daemon()::start)
        .join();
  }

  static List<LinuxThread> all() throws IOException {
    try (Stream<Path> listing = Files.list(THREADS)) {
      return listing
          .map(path -> new LinuxThread(Long.parseLong(path.getFileName().toString())))
          .toList();
    }
  }

  String name() throws IOException {
    return read("comm");
  }

  State state() throws IOException {
    String stat = read("stat");
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return new State(
        Integer.parseInt(fields[POLICY_FIELD]),
        Integer.parseInt(fields[NICE_FIELD]),
        Integer.parseInt(fields[CORE_FIELD]));
  }

  Times times() throws IOException {
    String[] fields = read("schedstat").split(" ", -1);
    return new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
  }

  /** Returns whether the system agreed. A slice of 0 is the system's usual one. */
  boolean schedule(int policy, int nice, long sliceNanos) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attr = arena.allocate(ATTR_BYTES, Long.BYTES);
      attr.set(JAVA_INT, 0, ATTR_BYTES);
      attr.set(JAVA_INT, POLICY_AT, policy);
      attr.set(JAVA_INT, NICE_AT, nice);
      attr.set(JAVA_LONG, SLICE_AT, sliceNanos);
      return call(requireNonNull(CALLS).setAttributes(), attr.address(), 0);
    }
  }

  /** The cores that it may use; none if the system does not say. */
  BitSet cores() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
      call(requireNonNull(CALLS).getCores(), MASK_BYTES, mask.address());
      return BitSet.valueOf(mask.toArray(JAVA_BYTE));
    }
  }

  /** Returns whether the system agreed. */
  boolean confineTo(BitSet cores) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
      mask.copyFrom(MemorySegment.ofArray(cores.toByteArray()));
      return call(requireNonNull(CALLS).setCores(), MASK_BYTES, mask.address());
    }
  }

  private String read(String file) throws IOException {
    return Files.readString(THREADS.resolve(Long.toString(id), file)).strip();
  }

  private boolean call(long number, long second, long third) {
    try {
      return (long) Library.SYSCALL.invokeExact(number, id, second, third) >= 0;
    } catch (Throwable e) {
      throw new IllegalStateException("a call to the C library failed", e);
    }
  }
}
