package dev.rangefence.cli.common;

import dev.rangefence.core.Key;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import picocli.CommandLine.Parameters;

/** A command's first argument, when that is a key. */
public final class KeyArgument {
  @Parameters(index = "0", paramLabel = "KEY", description = "Text of up to 4 KiB.")
  private String text;

  public Key key() {
    return parse(text);
  }

  /** Reads any argument that is a key. */
  public static Key parse(String text) {
    try {
      return Key.of(text);
    } catch (IllegalArgumentException tooLong) {
      throw new CommandFailure(Exit.REFUSED, "refused: " + tooLong.getMessage());
    }
  }

  public long position() {
    return key().position();
  }
}
