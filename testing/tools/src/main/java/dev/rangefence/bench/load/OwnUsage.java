package dev.rangefence.bench.load;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/**
 * What this process has used, as Linux counts it, and so in the same way for every client library.
 * Elsewhere only its CPU time is known.
 */
final class OwnUsage {
  private static final File DESCRIPTORS = new File("/proc/self/fd");
  private static final int STRUCT_BYTES = 256;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  // Offsets in struct rusage, and in struct tcp_info.
  private static final int VOLUNTARY_SWITCHES = 128;
  private static final int BYTES_ACKED = 120;
  private static final int BYTES_RECEIVED = 128;
  private static final int DATA_SEGMENTS_OUT = 156;

  private static final MethodHandle GETRUSAGE = function("getrusage", JAVA_INT, ADDRESS);
  private static final MethodHandle GETSOCKOPT =
      function("getsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);

  private OwnUsage() {}

  private static MethodHandle function(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }

  /** Running totals. Those of the network are over the connections that are open now. */
  static Map<Count, Long> totals() {
    Map<Count, Long> totals = new EnumMap<>(Count.class);
    String[] descriptors = DESCRIPTORS.list();
    if (descriptors != null) {
      addKernelsCounts(descriptors, totals);
    }
    totals.put(
        Count.CLIENT_CPU_NANOS,
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos());
    return totals;
  }

  @SuppressWarnings("PMD.AvoidCatchingThrowable") // A method handle declares it.
  private static void addKernelsCounts(String[] descriptors, Map<Count, Long> totals) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment struct = arena.allocate(STRUCT_BYTES, Long.BYTES);
      if ((int) GETRUSAGE.invokeExact(0, struct) == 0) {
        totals.put(Count.CLIENT_WAKE_UPS, struct.get(JAVA_LONG, VOLUNTARY_SWITCHES));
      }
      for (String descriptor : descriptors) {
        MemorySegment length = arena.allocateFrom(JAVA_INT, STRUCT_BYTES);
        int fd = Integer.parseInt(descriptor);
        if ((int) GETSOCKOPT.invokeExact(fd, IPPROTO_TCP, TCP_INFO, struct, length) == 0) {
          long bytes = struct.get(JAVA_LONG, BYTES_ACKED) + struct.get(JAVA_LONG, BYTES_RECEIVED);
          long packets = Integer.toUnsignedLong(struct.get(JAVA_INT, DATA_SEGMENTS_OUT));
          totals.merge(Count.CLIENT_WIRE_BYTES, bytes, Long::sum);
          totals.merge(Count.CLIENT_PACKETS_SENT, packets, Long::sum);
        }
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot ask the kernel for this process's counts", e);
    }
  }
}
