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
    description = "Go on with a PostgreSQL database that lacks acknowledged writes, or may.")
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
    String lacking =
        loss.commits() == 0
            ? "The database is a copy that has every recorded commit, but cache servers that are"
                + " dead or cut off may still be using the former one. 'rangefence status' names"
                + " them. Only those of release 0.3.2 can have acknowledged further writes."
            : "The database lacks acknowledged commits: at least "
                + loss.commits()
                + ", each of which may hold many writes.";
    confirmation.require(
        """
        %s If you go on:
          - those writes are gone for good, and a database that has them is refused from then on;
          - their keys go back to older values, so a grant that was revoked, or a key that was deleted, may return.
        Rangefence cannot name those keys. Repeat your latest changes afterwards, the revocations first.
        If the former primary still runs, stop it now: a cache server that is cut off may be using it.
        To lose nothing, answer no, and bring back the database that has the commits.\
        """
            .formatted(lacking));
    admin.acceptLoss(loss).join();
    System.out.println(
        (loss.commits() == 0
                ? "gave up whatever only those cache servers knew of"
                : "gave up acknowledged commits (at least " + loss.commits() + ")")
            + "; the database is in use");
  }
}
