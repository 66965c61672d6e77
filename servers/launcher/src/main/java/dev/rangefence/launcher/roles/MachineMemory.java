package dev.rangefence.launcher.roles;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.util.function.LongUnaryOperator;

/** The memory that this process really has: its container's, its machine's, or -XX:MaxRAM. */
final class MachineMemory {
  /** Code, classes, stacks and socket buffers. */
  private static final long JVM_BYTES = 192L << 20;

  private static final long MIB = 1 << 20;

  private MachineMemory() {}

  static long bytes() {
    long machine =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    VMOption limit =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption("MaxRAM");
    return HeapLimit.isChosenByUser(limit)
        ? Math.min(machine, Long.parseLong(limit.getValue()))
        : machine;
  }

  /** Refuses to start a role that needs more than there is, beside the JVM's own. */
  static void require(String role, long bytes) {
    if (!fits(bytes)) {
      throw new IllegalArgumentException(shortage(role, bytes));
    }
  }

  /** The same, where the need grows with the {@code value} of {@code flag}. */
  static void require(String role, String flag, long value, LongUnaryOperator need) {
    if (!fits(need.applyAsLong(value))) {
      long most = largest(value, need);
      throw new IllegalArgumentException(
          shortage(role, need.applyAsLong(value))
              + (most == 0 ? "" : ": " + flag + " can be up to " + most / MIB + "m"));
    }
  }

  /** The largest value up to {@code wanted} whose need fits, in whole MiB, or 0 if none does. */
  private static long largest(long wanted, LongUnaryOperator need) {
    long low = 0;
    long high = wanted / MIB;
    while (low < high) {
      long middle = (low + high + 1) / 2;
      if (fits(need.applyAsLong(middle * MIB))) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low * MIB;
  }

  private static boolean fits(long bytes) {
    return bytes + JVM_BYTES <= bytes();
  }

  private static String shortage(String role, long bytes) {
    return "%s needs %d MiB of memory, and this machine or container has %d MiB"
        .formatted(role, (bytes + JVM_BYTES) / MIB, bytes() / MIB);
  }
}
