package dev.rangefence.raft;

import java.util.regex.Pattern;

/** Names of nodes, groups and snapshot files, all of which end up in paths. */
public final class Names {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  private Names() {}

  public static boolean isValid(String name) {
    return NAME.matcher(name).matches();
  }

  /** Throws {@link IllegalArgumentException} unless {@code name} is safe as a file's name. */
  public static void check(String kind, String name) {
    if (!isValid(name)) {
      throw new IllegalArgumentException(
          "'%s' cannot name a %s: use up to 128 letters, digits, dots, dashes and underscores"
              .formatted(name, kind));
    }
  }
}
