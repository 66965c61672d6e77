package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.core.link.ClusterVersion;
import picocli.CommandLine.Command;

/** The operator's word that no node will go back to the former release (I10). */
@Command(
    name = "finish-upgrade",
    description = "Let the cluster use this release's formats. No node can go back after it.")
public final class FinishUpgradeCommand extends TargetedCommand {
  @Override
  protected void run() {
    ClusterVersion version = target.admin().finishUpgrade().join();
    System.out.println("the cluster is at version " + version.label());
  }
}
