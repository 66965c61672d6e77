package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The controllers decide whether they need it, so it cannot harm a cluster that works. */
@Command(name = "recover", description = "Rebuild lost or restored controllers from storage.")
public final class RecoverCommand extends TargetedCommand {
  private static final Duration DIAGNOSIS_LIMIT = Duration.ofSeconds(20);
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private static final String PLAN =
      """
      The controllers are %s. Recovery will:
        - take the cluster's id, its tablets and its highest token from storage, and change no key;
        - fence every former owner, and wait 13 s until every earlier lease has ended;
        - grant all ranges anew, so that cache servers start cold. Drains and manual splits are forgotten.
      Make sure that no other controllers of this cluster are running.\
      """;

  @Option(names = "--yes", description = "Do not ask.")
  private boolean yes;

  @Override
  protected void run() {
    AdminClient admin = target.admin();
    boolean empty = admin.withTimeout(DIAGNOSIS_LIMIT).diagnose().join().empty();
    System.out.println(
        PLAN.formatted(empty ? "empty, but storage holds data" : "older than storage"));
    if (!yes && !confirmed()) {
      throw new CommandFailure(Exit.REFUSED, "nothing was changed; answer 'yes', or give --yes");
    }
    admin.withTimeout(LIMIT).recover().join();
    awaitOwners(admin);
    System.out.println("the controllers were rebuilt from storage");
  }

  private static boolean confirmed() {
    String answer = IO.readln("Go on? [yes/no] ");
    return answer != null && List.of("y", "yes").contains(answer.strip().toLowerCase(Locale.ROOT));
  }

  /** Scripts go on to use the cluster. But it may have no cache server yet, so this may give up. */
  private static void awaitOwners(AdminClient admin) {
    Waiting.until(Duration.ofSeconds(10), () -> admin.status().join().unsettledRanges() == 0);
  }
}
