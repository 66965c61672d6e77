package dev.rangefence.launcher;

import dev.rangefence.launcher.roles.CacheCommand;
import dev.rangefence.launcher.roles.ControllerCommand;
import dev.rangefence.launcher.roles.GatewayCommand;
import dev.rangefence.launcher.roles.StorageCommand;
import java.util.List;

/** The entry point of every server. It knows the four roles, and no tool. */
public final class ServerMain {
  private static final List<Class<?>> ROLES =
      List.of(
          ControllerCommand.class, StorageCommand.class, CacheCommand.class, GatewayCommand.class);

  private ServerMain() {}

  public static void main(String[] arguments) {
    int exitCode = run(List.of(arguments));
    if (exitCode != Exit.DONE) {
      throw Crash.with(exitCode); // A node that failed to start may have opened its disk.
    }
  }

  static int run(List<String> words) {
    return new Commands(ROLES).run(words);
  }
}
