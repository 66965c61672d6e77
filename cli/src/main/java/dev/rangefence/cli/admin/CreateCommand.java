package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.time.Duration;
import picocli.CommandLine.Command;

/**
 * The operator's word that empty nodes are new, and have not lost their disks (I8). It fails on a
 * cluster that exists, so that no start script can come to run it every time.
 */
@Command(name = "create", description = "Create a new, empty cluster on running nodes.")
public final class CreateCommand extends TargetedCommand {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  @Override
  protected void run() {
    AdminClient admin = target.awaitAdmin(LIMIT);
    if (admin.isCreated().join()) {
      throw new CommandFailure(Exit.REFUSED, "there is a cluster already, so nothing was changed");
    }
    admin.create(false).join();
    Owners.await(admin);
    System.out.println("the cluster was created");
  }
}
