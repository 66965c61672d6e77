package dev.rangefence.cache.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Native memory that becomes resident only as it is written, in huge pages where Linux offers them.
 * The JDK's own allocators zero every byte first, which rules out both.
 */
final class NativeBlock {
  private static final long HUGE_PAGE_BYTES = 2 << 20;

  /** Below this, rounding up to huge pages would waste too large a share. */
  private static final long MIN_BYTES_FOR_HUGE_PAGES = 16 * HUGE_PAGE_BYTES;

  /** The kernel rounds a length up to its page size, which is this at most. */
  private static final long MAX_PAGE_BYTES = 64 << 10;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_NOHUGEPAGE = 15;
  private static final int MADV_POPULATE_WRITE = 23;

  private static final long PREPARED_AHEAD_BYTES = 8 * HUGE_PAGE_BYTES;

  /** One thread, and only while there is work. It changes no byte, so nothing can depend on it. */
  private static final Executor PREPARER =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("cache-pages").daemon().factory());

  private static final MethodHandle MALLOC =
      function("malloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG));
  private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(ADDRESS));
  private static final @Nullable MethodHandle MADVISE =
      System.getProperty("os.name").equals("Linux")
          ? function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT))
          : null;

  /** The JVM's flag for its heap holds here too: all pages are taken at the start. */
  private static final boolean PRE_TOUCH =
      Boolean.parseBoolean(
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
              .getVMOption("AlwaysPreTouch")
              .getValue());

  private final Arena arena = Arena.ofShared();
  private final MemorySegment memory;
  private long preparedBytes;

  NativeBlock(long bytes) {
    boolean huge = bytes >= MIN_BYTES_FOR_HUGE_PAGES;
    long alignment = huge ? HUGE_PAGE_BYTES : MAX_PAGE_BYTES;
    MemorySegment start = (MemorySegment) call(MALLOC, bytes + alignment + Entry.TOUCHED_BYTES);
    if (start.address() == 0) {
      throw new OutOfMemoryError("the system refused " + bytes + " bytes for the cache");
    }
    memory =
        start
            .reinterpret(bytes + alignment, arena, all -> call(FREE, all))
            .asSlice(-start.address() & (alignment - 1), bytes);
    if (huge) {
      advise(memory, MADV_HUGEPAGE);
    }
    if (huge && PRE_TOUCH) {
      memory.fill((byte) 0);
    }
    preparedBytes = huge && !PRE_TOUCH ? 0 : bytes;
  }

  MemorySegment memory() {
    return memory;
  }

  /**
   * Has another thread take the pages up to a little past {@code usedBytes}. In a virtual machine
   * the first write to a huge page can take 5 ms, and hits would wait behind it.
   */
  void prepareBeyond(long usedBytes) {
    while (preparedBytes < Math.min(memory.byteSize(), usedBytes + PREPARED_AHEAD_BYTES)) {
      MemorySegment page =
          memory.asSlice(
              preparedBytes, Math.min(HUGE_PAGE_BYTES, memory.byteSize() - preparedBytes));
      preparedBytes += HUGE_PAGE_BYTES;
      PREPARER.execute(() -> populate(page));
    }
  }

  private synchronized void populate(MemorySegment page) {
    if (arena.scope().isAlive()) {
      advise(page, MADV_POPULATE_WRITE);
    }
  }

  /** Lets the system have the pages of {@code part} back, until it is written again. */
  static void release(MemorySegment part) {
    if (part.address() % MAX_PAGE_BYTES == 0) {
      MemorySegment pages = part.asSlice(0, part.byteSize() & -MAX_PAGE_BYTES);
      advise(pages, MADV_NOHUGEPAGE); // Or the kernel would fill the hole to make a huge page.
      advise(pages, MADV_DONTNEED);
    }
  }

  /** Only once no reader is pinned, since a linked one reads by bare address. */
  synchronized void free() {
    release(memory); // malloc may keep what it is given back.
    arena.close();
  }

  /** It is only advice, so a refusal changes nothing. */
  private static void advise(MemorySegment pages, int advice) {
    if (MADVISE != null) {
      call(MADVISE, pages, pages.byteSize(), advice);
    }
  }

  private static MethodHandle function(String name, FunctionDescriptor type) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
  }

  private static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("a call to the C library failed", e);
    }
  }
}
