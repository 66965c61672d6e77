package dev.rangefence.cli.common;

import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Option;

/** The question of a command that cannot be undone. */
public final class Confirmation {
  @Option(names = "--yes", description = "Do not ask.")
  private boolean yes;

  /** Says what is about to happen, and returns only if the operator agrees. */
  public void require(String consequences) {
    System.out.println(consequences);
    if (!yes && !isYes(String.valueOf(IO.readln("Go on? [yes/no] ")))) {
      throw new CommandFailure(Exit.REFUSED, "nothing was changed; answer 'yes', or give --yes");
    }
  }

  private static boolean isYes(String answer) {
    return List.of("y", "yes").contains(answer.strip().toLowerCase(Locale.ROOT));
  }
}
