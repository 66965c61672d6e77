package dev.rangefence.launcher;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ParseResult;

/** What every command asks of its {@code --store}. */
public final class StoreAddress {
  private StoreAddress() {}

  public static void check(@Nullable String url) {
    check("store", url);
  }

  /** The same for any setting that names a database. */
  public static void check(String setting, @Nullable String url) {
    if (url != null && !url.startsWith("jdbc:postgresql:")) {
      throw new IllegalArgumentException(
          "--%s (or RANGEFENCE_%<S) takes jdbc:postgresql://HOST:PORT/DATABASE".formatted(setting));
    }
  }

  public static void refusePasswordInFlag(ParseResult typed) {
    for (String setting : List.of("store", "front")) {
      if (String.valueOf(typed.<Object>matchedOptionValue("--" + setting, ""))
          .toLowerCase(Locale.ROOT)
          .contains("password=")) {
        throw new IllegalArgumentException(
            "every user of this machine can read a flag: set the password as PGPASSWORD, or, for a"
                + " node or 'cluster up', the whole address as RANGEFENCE_"
                + setting.toUpperCase(Locale.ROOT));
      }
    }
    typed.subcommands().forEach(StoreAddress::refusePasswordInFlag);
  }
}
