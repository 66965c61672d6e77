package dev.rangefence.net;

import dev.rangefence.core.link.Role;
import java.util.regex.Pattern;

/**
 * What a process says of itself when a link opens.
 *
 * @param cluster its cluster's name; a client may leave it empty, and then stays with the cluster
 *     of the first node that answers
 */
public record Identity(String cluster, String name, Role role) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  public Identity {
    checkName(name);
    if (!cluster.isEmpty()) {
      checkName(cluster);
    }
  }

  /** A client of whichever cluster it finds. */
  public static Identity client(String name) {
    return new Identity("", name, Role.CLIENT);
  }

  /** Names go into logs, pages and paths, so they are kept plain. */
  static void checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "a name has 1 to 64 letters, digits, dots, dashes and underscores, and starts with a"
              + " letter or a digit");
    }
  }
}
