package dev.rangefence.launcher.roles;

import dev.rangefence.launcher.roles.LinuxThread.Times;
import dev.rangefence.launcher.roles.ThreadPriorities.Terms;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Watches a cache server's loops and cores, and carries out what {@link HomeCore} and {@link
 * RightOfWay} decide. One thread only.
 */
final class ServingThreads {
  private static final Logger LOG = System.getLogger(ServingThreads.class.getName());
  private static final Pattern LOOP = Pattern.compile("cache-\\d.*");

  private final Map<LinuxThread, String> names;
  private final List<ServingLoop> loops = new ArrayList<>();
  private final RightOfWay rightOfWay = new RightOfWay(LinuxThread.mayRaiseRanks());
  private CoreTimes cores = new CoreTimes(Map.of());
  private long lastNanos = System.nanoTime();

  /**
   * @param names of the process's threads, which the caller keeps up to date
   */
  ServingThreads(Map<LinuxThread, String> names) {
    this.names = names;
  }

  void onNewThread(LinuxThread thread, String name) {
    if (loops.stream().anyMatch(loop -> loop.isOnlyCoreOf(thread))) {
      // A loop that had settled started it, and passed its one core on.
      thread.confineTo(LinuxThread.first().cores());
    }
    if (LOOP.matcher(name).matches()) {
      loops.add(new ServingLoop(thread));
    }
    rank(thread, name);
  }

  void review() throws IOException {
    CoreTimes before = cores;
    cores = CoreTimes.read();
    long nanos = System.nanoTime() - lastNanos;
    lastNanos += nanos;
    double busiestLoop = 0;
    for (ServingLoop loop : loops) {
      busiestLoop = Math.max(busiestLoop, loop.review(before, nanos));
    }
    double spare =
        LinuxThread.first().cores().stream()
            .mapToDouble(core -> cores.useSince(before, core, nanos).spare())
            .max()
            .orElse(0);
    if (rightOfWay.review(busiestLoop, spare)) {
      names.forEach(this::rank);
    }
  }

  private void rank(LinuxThread thread, String name) {
    Terms terms = rightOfWay.termsOf(name);
    if (terms != null) {
      terms.applyTo(thread, 0);
    }
  }

  private final class ServingLoop {
    private final LinuxThread thread;
    private final HomeCore rule = new HomeCore();
    private Times times = Times.NONE;
    private int home = HomeCore.NONE;

    ServingLoop(LinuxThread thread) {
      this.thread = thread;
    }

    boolean isOnlyCoreOf(LinuxThread other) {
      return home != HomeCore.NONE && other.cores().equals(only(home));
    }

    /** Returns the share of the period in which it ran. */
    double review(CoreTimes before, long nanos) throws IOException {
      Times earlier = times;
      times = thread.times();
      Times spent = times.since(earlier);
      double ran = (double) spent.ranNanos() / nanos;
      double waited = (double) spent.waitedNanos() / nanos;
      int core = thread.state().core();
      int next =
          rule.after(
              new HomeCore.Period(core, ran, waited, cores.useSince(before, core, nanos).busy()));
      if (next != home && (next == HomeCore.NONE || isFree(next))) {
        home = next;
        BitSet allowed = home == HomeCore.NONE ? LinuxThread.first().cores() : only(home);
        LOG.log(Level.DEBUG, () -> thread + " runs on cores " + allowed);
        thread.confineTo(allowed);
      }
      return ran;
    }

    private boolean isFree(int core) {
      return loops.stream().noneMatch(loop -> loop.home == core);
    }

    private static BitSet only(int core) {
      BitSet one = new BitSet();
      one.set(core);
      return one;
    }
  }
}
