package dev.rangefence.launcher.roles;

import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.Converters;
import dev.rangefence.launcher.StoreAddress;
import picocli.CommandLine;

/** Checks a node's setting without starting one, so that a mistake is never saved. */
public final class NodeFlags {
  private NodeFlags() {}

  public static void check(Role role, String name, String value) {
    CommandLine command =
        new CommandLine(commandOf(role)).setCaseInsensitiveEnumValuesAllowed(true);
    Converters.register(command);
    try {
      StoreAddress.refusePasswordInFlag(command.parseArgs("--" + name + "=" + value));
    } catch (CommandLine.ParameterException e) {
      throw new IllegalArgumentException("for a " + role.label() + " node: " + e.getMessage(), e);
    }
  }

  private static NodeCommand commandOf(Role role) {
    return switch (role) {
      case CONTROLLER -> new ControllerCommand();
      case STORAGE -> new StorageCommand();
      case CACHE -> new CacheCommand();
      case GATEWAY -> new GatewayCommand();
      case CLIENT -> throw new IllegalArgumentException("a client is not a node");
    };
  }
}
