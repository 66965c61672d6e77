package dev.rangefence.launcher.roles;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import com.sun.management.VMOption.Origin;
import java.lang.management.ManagementFactory;

/** Tells the collector how large a node's heap should be. */
final class HeapLimit {
  private static final String SOFT_LIMIT = "SoftMaxHeapSize";

  /** The page that ZGC takes at the start for objects of over 256 KiB. A small heap's is less. */
  private static final long MOST_MEDIUM_PAGE_BYTES = 16 << 20;

  private HeapLimit() {}

  /**
   * Left alone, ZGC lets garbage fill a quarter of the machine. The limit is soft, so a burst of
   * large values can still pass it, and it is set here because it depends on the node's settings.
   */
  static void aimFor(long bytes) {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (!isChosenByUser(jvm.getVMOption(SOFT_LIMIT))) {
      jvm.setVMOption(
          SOFT_LIMIT, Long.toString(softLimit(bytes, Runtime.getRuntime().maxMemory())));
    }
  }

  /**
   * One such object, as the directory of a large jar is, takes a whole page. Without room for that,
   * a small heap is collected without pause: see journal/cache-memory.md.
   */
  static long softLimit(long bytes, long maxHeapBytes) {
    long mediumPageBytes = Math.min(maxHeapBytes / 32, MOST_MEDIUM_PAGE_BYTES);
    // The collector needs the last quarter to work in.
    return Math.min(bytes + mediumPageBytes, maxHeapBytes / 4 * 3);
  }

  static boolean isChosenByUser(VMOption option) {
    return option.getOrigin() != Origin.DEFAULT
        && option.getOrigin() != Origin.ERGONOMIC
        && option.getOrigin() != Origin.MANAGEMENT;
  }
}
