package dev.rangefence.launcher.roles;

import dev.rangefence.launcher.roles.LinuxThread.Times;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Watches the threads that a storage node's commits pass, and carries out what {@link CommitCore}
 * decides. One thread only.
 */
final class CommitThreads {
  private static final Logger LOG = System.getLogger(CommitThreads.class.getName());

  private final CommitCore rule = new CommitCore(new SplittableRandom());
  private final Map<LinuxThread, Times> threads = new HashMap<>();
  private CoreTimes cores = new CoreTimes(Map.of());
  private long lastNanos = System.nanoTime();
  private int home = CommitCore.NONE;

  void onNewThread(LinuxThread thread, boolean commits) {
    if (commits) {
      threads.put(thread, Times.NONE);
      thread.confineTo(allowed());
    } else if (thread.cores().cardinality() == 1) {
      // A thread that had settled started it, and passed its one core on.
      thread.confineTo(LinuxThread.first().cores());
    }
  }

  void retain(Set<LinuxThread> living) {
    threads.keySet().retainAll(living);
  }

  void review() throws IOException {
    long ranNanos = 0;
    for (Map.Entry<LinuxThread, Times> thread : threads.entrySet()) {
      Times now = thread.getKey().times();
      ranNanos += now.since(thread.setValue(now)).ranNanos();
    }
    CoreTimes before = cores;
    cores = CoreTimes.read();
    long nanos = System.nanoTime() - lastNanos;
    lastNanos += nanos;
    Map<Integer, Double> taken = new HashMap<>();
    for (int core : LinuxThread.first().cores().stream().toArray()) {
      taken.put(core, 1 - cores.useSince(before, core, nanos).spare());
    }
    int next = rule.after((double) ranNanos / nanos, taken);
    if (next != home) {
      home = next;
      BitSet allowed = allowed();
      LOG.log(Level.DEBUG, () -> "commits run on cores " + allowed);
      threads.keySet().forEach(thread -> thread.confineTo(allowed));
    }
  }

  private BitSet allowed() {
    return home == CommitCore.NONE ? LinuxThread.first().cores() : LinuxThread.only(home);
  }
}
