package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.TargetedCommand;
import picocli.CommandLine.Command;

/** It accepts only the loss that the controllers have found by now, never a later one. */
@Command(
    name = "accept-loss",
    description = "Go on with a PostgreSQL database that lacks acknowledged writes.")
public final class AcceptLossCommand extends TargetedCommand {
  @Override
  protected void run() {
    long commits = target.admin().acceptLoss().join();
    System.out.println(
        commits == 0
            ? "the database lacks nothing that was acknowledged"
            : "gave up acknowledged commits (at least " + commits + "); the database is in use");
  }
}
