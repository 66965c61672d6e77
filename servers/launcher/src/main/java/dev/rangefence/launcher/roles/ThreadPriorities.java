package dev.rangefence.launcher.roles;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells Linux which of a node's threads somebody is waiting for. Left alone, it lets a compiler or
 * a compaction keep a core for 4 ms while a loop with 50 µs of work stands behind it. Since Linux
 * 6.12, a thread that wakes may take the core from one with a longer slice.
 *
 * <p>It needs no privilege. The JVM and RocksDB start threads as they like, so it finds them by
 * name, every few seconds. Where the system refuses, nothing changes.
 */
final class ThreadPriorities {
  /** How a thread is scheduled. Its nice value counts from the process's. */
  record Terms(int policy, int nicer, long sliceMicros) {}

  private static final Logger LOG = System.getLogger(ThreadPriorities.class.getName());
  private static final Path THREADS = Path.of("/proc/self/task");
  private static final int PAUSE_SECONDS = 5;
  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;
  private static final int MAX_NICE = 19;

  // Places in a thread's stat file, counted from the field after its name.
  private static final int NICE_FIELD = 16;
  private static final int POLICY_FIELD = 38;

  // The size of struct sched_attr, and places in it.
  private static final int ATTR_BYTES = 48;
  private static final int POLICY_AT = 4;
  private static final int NICE_AT = 16;
  private static final int SLICE_AT = 24;

  static final Terms PROMPT = new Terms(SCHED_OTHER, 0, 300);
  static final Terms PATIENT = new Terms(SCHED_BATCH, 0, 10_000);
  static final Terms YIELDING = new Terms(SCHED_BATCH, 10, 10_000);

  private static final Pattern STORAGE_LOOP = Pattern.compile("(raft|groups|links)-\\d.*");
  private static final Pattern BULK = Pattern.compile("(C2 Compiler|rocksdb:).*");

  private final Role role;
  private final long callNumber;
  private final MethodHandle syscall;
  private final Set<Path> seen = new HashSet<>();

  private ThreadPriorities(Role role, long callNumber) {
    this.role = role;
    this.callNumber = callNumber;
    Linker linker = Linker.nativeLinker();
    this.syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
  }

  static void keep(Role role) {
    Long callNumber = SCHED_SETATTR.get(System.getProperty("os.arch"));
    if (callNumber != null && Files.isDirectory(THREADS)) {
      Executors.newSingleThreadScheduledExecutor(
              Thread.ofPlatform().name("priorities").daemon().factory())
          .scheduleWithFixedDelay(
              new ThreadPriorities(role, callNumber)::review,
              PAUSE_SECONDS,
              PAUSE_SECONDS,
              TimeUnit.SECONDS);
    }
  }

  /**
   * Null leaves the thread as it is. The collector keeps its full share, since every thread stops
   * if it falls behind. So does the first compiler, without which code is interpreted, and the
   * second beside loops that can fill their cores: those would stay slow for being slow.
   */
  static @Nullable Terms termsOf(Role role, String threadName) {
    if (threadName.startsWith("ZWorker") || threadName.startsWith("C1 Compiler")) {
      return PATIENT;
    } else if (BULK.matcher(threadName).matches()) {
      return role == Role.STORAGE || role == Role.CONTROLLER ? YIELDING : PATIENT;
    }
    return role == Role.STORAGE && STORAGE_LOOP.matcher(threadName).matches() ? PROMPT : null;
  }

  private void review() {
    try (Stream<Path> listing = Files.list(THREADS)) {
      Set<Path> threads = listing.collect(Collectors.toSet());
      seen.retainAll(threads);
      threads.removeAll(seen);
      for (Path thread : threads) {
        adjust(thread);
        seen.add(thread);
      }
    } catch (IOException threadEnded) {
      LOG.log(Level.DEBUG, "threads will be looked at again", threadEnded);
    }
  }

  private void adjust(Path thread) throws IOException {
    Terms terms = termsOf(role, Files.readString(thread.resolve("comm")).strip());
    if (terms == null) {
      return;
    }
    String stat = Files.readString(Path.of("/proc/self/stat"));
    String[] process = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    // An operator who has chosen another policy knows best.
    if (Integer.parseInt(process[POLICY_FIELD]) == SCHED_OTHER) {
      int nice = Math.min(MAX_NICE, Integer.parseInt(process[NICE_FIELD]) + terms.nicer());
      set(Long.parseLong(thread.getFileName().toString()), terms, nice);
    }
  }

  private void set(long threadId, Terms terms, int nice) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attr = arena.allocate(ATTR_BYTES, Long.BYTES);
      attr.set(JAVA_INT, 0, ATTR_BYTES);
      attr.set(JAVA_INT, POLICY_AT, terms.policy());
      attr.set(JAVA_INT, NICE_AT, nice);
      attr.set(JAVA_LONG, SLICE_AT, terms.sliceMicros() * 1000);
      if ((long) syscall.invokeExact(callNumber, threadId, attr, 0L) != 0) {
        LOG.log(Level.DEBUG, "the system refused to schedule thread " + threadId + " as " + terms);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("a call to the C library failed", e);
    }
  }
}
