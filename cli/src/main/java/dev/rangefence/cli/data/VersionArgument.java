package dev.rangefence.cli.data;

import dev.rangefence.client.Condition;
import dev.rangefence.core.Version;

/** The value of {@code --if-version}. */
final class VersionArgument {
  private VersionArgument() {}

  static Condition parse(String text) {
    Version version = Line.versionOf(text);
    if (!version.isExact()) {
      throw new IllegalArgumentException(
          "the version 0 would hold again after a delete: use the version that 'get KEY --json'"
              + " prints, or --if-absent");
    }
    return Condition.ifVersion(version);
  }
}
