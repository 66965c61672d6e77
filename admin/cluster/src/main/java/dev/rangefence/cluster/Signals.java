package dev.rangefence.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;

/** The JDK can send only SIGTERM and SIGKILL. */
final class Signals {
  private Signals() {}

  static void send(String name, List<ProcessHandle> processes) {
    for (ProcessHandle process : processes) {
      try {
        new ProcessBuilder("sh", "-c", "kill -s " + name + " " + process.pid())
            .redirectError(Redirect.DISCARD)
            .start()
            .onExit()
            .join();
      } catch (IOException e) {
        throw new ClusterException("cannot signal process " + process.pid(), e);
      }
    }
  }
}
