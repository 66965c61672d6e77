package dev.rangefence.launcher.roles;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import com.sun.management.VMOption.Origin;
import java.lang.management.ManagementFactory;

/** Tells the collector how large a node's heap should be. */
final class HeapLimit {
  private static final String SOFT_LIMIT = "SoftMaxHeapSize";

  private HeapLimit() {}

  /**
   * Left alone, ZGC lets garbage fill a quarter of the machine. The limit is soft, so a burst of
   * large values can still pass it, and it is set here because it depends on the node's settings.
   */
  static void aimFor(long bytes) {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (!isChosenByUser(jvm.getVMOption(SOFT_LIMIT))) {
      // The collector needs the rest to work in.
      long most = Runtime.getRuntime().maxMemory() / 4 * 3;
      jvm.setVMOption(SOFT_LIMIT, Long.toString(Math.min(bytes, most)));
    }
  }

  static boolean isChosenByUser(VMOption option) {
    return option.getOrigin() != Origin.DEFAULT
        && option.getOrigin() != Origin.ERGONOMIC
        && option.getOrigin() != Origin.MANAGEMENT;
  }
}
