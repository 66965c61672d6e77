package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.Confirmation;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.admin.AdminMessage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** It accepts only the loss that it has shown, never a later one. */
@Command(
    name = "accept-loss",
    description = "Go on with a PostgreSQL database that lacks acknowledged writes.")
public final class AcceptLossCommand extends TargetedCommand {
  @Mixin private Confirmation confirmation;

  @Override
  protected void run() {
    target.requireNamed();
    AdminClient admin = target.admin();
    AdminMessage.Loss loss = admin.loss().join().orElse(null);
    if (loss == null) {
      System.out.println("the database lacks nothing that was acknowledged");
      return;
    }
    confirmation.require(
        """
        The database lacks acknowledged commits: at least %d, each of which may hold many writes. If you go on:
          - those writes are gone for good, and a database that has them is refused from then on;
          - their keys go back to older values, so a grant that was revoked, or a key that was deleted, may return.
        Rangefence cannot name those keys. Repeat your latest changes afterwards, the revocations first.
        To lose nothing, answer no, and bring back the database that has the commits.\
        """
            .formatted(loss.commits()));
    admin.acceptLoss(loss).join();
    System.out.println(
        "gave up acknowledged commits (at least " + loss.commits() + "); the database is in use");
  }
}
