package dev.rangefence.launcher.roles;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Finds out whether this process would survive its calls to the scheduler. A filter on system
 * calls, such as systemd's, may kill the caller, and cannot be read. A child inherits it, so a
 * child makes the calls first.
 */
final class SchedulingProbe {
  private SchedulingProbe() {}

  static boolean passes() throws IOException {
    if (Files.readAllLines(Path.of("/proc/self/status")).contains("Seccomp:\t0")) {
      return true;
    }
    ProcessBuilder child =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx16m",
            "-XX:+UseSerialGC",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            SchedulingProbe.class.getName());
    return child
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD)
            .start()
            .onExit()
            .join()
            .exitValue()
        == 0;
  }

  static void main() {
    LinuxThread caller = new LinuxThread(0);
    caller.schedule(LinuxThread.SCHED_BATCH, 1, 0);
    caller.confineTo(caller.cores());
  }
}
