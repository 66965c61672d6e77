package dev.rangefence.launcher;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ParseResult;

/** What every command asks of its {@code --store}. */
public final class StoreAddress {
  private StoreAddress() {}

  public static void check(@Nullable String url) {
    if (url != null && !url.startsWith("jdbc:postgresql:")) {
      throw new IllegalArgumentException(
          "--store (or RANGEFENCE_STORE) takes jdbc:postgresql://HOST:PORT/DATABASE");
    }
  }

  public static void refusePasswordInFlag(ParseResult typed) {
    if (typed.matchedOptionValue("--store", "").toLowerCase(Locale.ROOT).contains("password=")) {
      throw new IllegalArgumentException(
          "every user of this machine can read a flag: set the password as PGPASSWORD, or, for a"
              + " node or 'cluster up', the whole address as RANGEFENCE_STORE");
    }
    typed.subcommands().forEach(StoreAddress::refusePasswordInFlag);
  }
}
