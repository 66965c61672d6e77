package dev.rangefence.launcher;

import java.util.List;

/** Commands that exist only where their jar is installed, which offers them as a service. */
public interface MoreCommands {
  /** Classes with picocli's annotations. */
  List<Class<?>> commands();
}
