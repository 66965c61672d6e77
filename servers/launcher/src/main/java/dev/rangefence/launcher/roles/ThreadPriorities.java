package dev.rangefence.launcher.roles;

import static dev.rangefence.launcher.roles.LinuxThread.SCHED_BATCH;
import static dev.rangefence.launcher.roles.LinuxThread.SCHED_IDLE;
import static dev.rangefence.launcher.roles.LinuxThread.SCHED_OTHER;

import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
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
  record Terms(int policy, int nicer, long sliceMicros) {
    void applyTo(LinuxThread thread, int processNice) {
      int nice = Math.min(MAX_NICE, processNice + nicer);
      if (policy == SCHED_IDLE) {
        // That policy takes no nice value, but the cores' times are counted by the last one.
        thread.schedule(SCHED_BATCH, nice, 0);
      }
      if (!thread.schedule(policy, nice, sliceMicros * 1000)) {
        LOG.log(Level.DEBUG, "the system refused to schedule " + thread + " as " + this);
      }
    }
  }

  private static final Logger LOG = System.getLogger(ThreadPriorities.class.getName());
  private static final int PAUSE_MILLIS = 500;
  private static final int PAUSES_PER_SEARCH = 10;
  private static final int MAX_NICE = 19;

  static final String THREAD = "priorities";

  static final Terms USUAL = new Terms(SCHED_OTHER, 0, 0);
  static final Terms PROMPT = new Terms(SCHED_OTHER, 0, 300);
  static final Terms PATIENT = new Terms(SCHED_BATCH, 0, 10_000);
  static final Terms YIELDING = new Terms(SCHED_BATCH, 10, 10_000);
  static final Terms SPARE = new Terms(SCHED_IDLE, 10, 0);

  private static final Pattern COMMIT_PATH =
      Pattern.compile(
          "(raft|groups|links|controller)-\\d.*|JRaft-(NodeImpl|LogManage|FSMCaller).*");
  private static final Pattern VITAL = Pattern.compile("(ZWorker|C1 Compiler|rocksdb:).*");

  private final Role role;
  private final Map<LinuxThread, String> names = new HashMap<>();
  private @Nullable ServingThreads serving;
  private long pauses;

  private ThreadPriorities(Role role) {
    this.role = role;
  }

  static void keep(Role role) {
    if (LinuxThread.isSupported()) {
      ScheduledExecutorService thread =
          Executors.newSingleThreadScheduledExecutor(
              Thread.ofPlatform().name(THREAD).daemon().factory());
      thread.execute(() -> new ThreadPriorities(role).startOn(thread));
    }
  }

  private void startOn(ScheduledExecutorService thread) {
    try {
      if (SchedulingProbe.passes()) {
        thread.scheduleWithFixedDelay(
            this::review, PAUSE_MILLIS, PAUSE_MILLIS, TimeUnit.MILLISECONDS);
      } else {
        LOG.log(
            Level.INFO, "threads keep their priorities: a filter forbids calls to the scheduler");
      }
    } catch (IOException e) {
      LOG.log(Level.INFO, "threads keep their priorities: " + e.getMessage());
    }
  }

  /**
   * The terms that a thread starts with. Null leaves it as it is. The collector keeps its full
   * share, since every thread stops if it falls behind, and so do flushes and compactions, for
   * which commits stop. So does the first compiler, without which code is interpreted, and the
   * second beside loops that can fill their cores: see {@link RightOfWay}.
   */
  static @Nullable Terms termsOf(Role role, String threadName) {
    boolean commits = role == Role.STORAGE || role == Role.CONTROLLER;
    if (VITAL.matcher(threadName).matches()) {
      return PATIENT;
    } else if (threadName.startsWith("C2 Compiler")) {
      return commits ? YIELDING : PATIENT;
    } else if (threadName.startsWith("lease-")) {
      return PROMPT; // A move passes it five times.
    }
    return commits && COMMIT_PATH.matcher(threadName).matches() ? PROMPT : null;
  }

  private void review() {
    try {
      if (++pauses % PAUSES_PER_SEARCH == 0) {
        search();
      }
      if (serving != null) {
        serving.review();
      }
    } catch (IOException threadEnded) {
      LOG.log(Level.DEBUG, "threads will be looked at again", threadEnded);
    }
  }

  private void search() throws IOException {
    LinuxThread.State process = LinuxThread.first().state();
    if (process.policy() != SCHED_OTHER) {
      return; // An operator who has chosen another policy knows best.
    }
    // Under another nice value, the cores' times would not tell loops from what gives way to them.
    if (serving == null && role == Role.CACHE && process.nice() == 0) {
      serving = new ServingThreads(names);
    }
    List<LinuxThread> threads = LinuxThread.all();
    names.keySet().retainAll(Set.copyOf(threads));
    for (LinuxThread thread : threads) {
      if (!names.containsKey(thread)) {
        String name = thread.name();
        names.put(thread, name);
        Terms terms = termsOf(role, name);
        if (terms != null) {
          terms.applyTo(thread, process.nice());
        }
        if (serving != null) {
          serving.onNewThread(thread, name);
        }
      }
    }
  }
}
