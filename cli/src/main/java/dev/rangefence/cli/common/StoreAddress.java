package dev.rangefence.cli.common;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;

/** What every command asks of its {@code --store}. */
public final class StoreAddress {
  private StoreAddress() {}

  /** Checks {@code url}, which {@code command} may have had from its flag or from elsewhere. */
  public static void check(@Nullable String url, CommandSpec command) {
    if (url == null) {
      return;
    }
    if (!url.startsWith("jdbc:postgresql:")) {
      throw new IllegalArgumentException(
          "--store (or RANGEFENCE_STORE) takes jdbc:postgresql://HOST:PORT/DATABASE");
    }
    if (command.commandLine().getParseResult().hasMatchedOption("--store")
        && url.toLowerCase(Locale.ROOT).contains("password=")) {
      throw new IllegalArgumentException(
          "every user of this machine can read a flag: set a store with a password as"
              + " RANGEFENCE_STORE, or in a node's config file");
    }
  }
}
