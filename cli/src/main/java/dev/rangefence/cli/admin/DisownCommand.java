package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.Confirmation;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.StorageAdmin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The operator's word that the controllers' history is the one to go on with (G18). */
@Command(name = "disown", description = "Go on without the data of another cluster or history.")
public final class DisownCommand extends TargetedCommand {

  @Mixin private Confirmation confirmation;

  @Override
  protected void run() {
    target.requireNamed();
    StorageAdmin storage = target.storage();
    PlacementMessage.Disputed dispute = storage.dispute().join();
    if (dispute.evidence().isEmpty()) {
      throw new CommandFailure(
          Exit.REFUSED,
          "the controllers know of no other cluster and of no other history's groups, so nothing"
              + " was changed");
    }
    confirmation.require(
        """
        The cluster has stopped: %s.
        If you go on, the writes that only those nodes have never take effect here.
        Their keys read as absent or have older values, so a grant that was revoked may return.
        Their files stay on their disks until you delete them.\
        """
            .formatted(dispute.description()));
    storage.disown(dispute).join();
    System.out.println("disowned; the cluster goes on in a few seconds");
  }
}
