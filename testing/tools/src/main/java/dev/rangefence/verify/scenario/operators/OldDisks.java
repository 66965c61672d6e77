package dev.rangefence.verify.scenario.operators;

import dev.rangefence.cluster.DiskImage;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Party;
import dev.rangefence.verify.scenario.Episode;
import dev.rangefence.verify.scenario.Run;
import java.util.List;

/** One disk of a group goes back in time. */
final class OldDisks {
  private OldDisks() {}

  /**
   * Two nodes acknowledge writes while the third is cut off. One of the two dies, and the other
   * returns with an image from before those writes. To the third, that looks like any restart.
   *
   * @param inPlace whether the image keeps its inodes, as a volume's snapshot does. The nodes of
   *     the other roles then crash at the same moment, so that only their disks can tell
   */
  static Episode ofOne(Role role, boolean inPlace) {
    return (run, meanwhile) -> {
      List<LocalNode> nodes = Steps.shuffled(run, role);
      LocalNode forgetful = nodes.get(0);
      LocalNode informed = nodes.get(1);
      LocalNode uninformed = nodes.get(2);
      List<LocalNode> others =
          run.cluster().nodes().stream().filter(node -> inPlace && node.role() != role).toList();
      try (Grants grants = new Grants(run)) {
        Steps.whileCut(
            run,
            uninformed.name(),
            Party.ALL,
            () -> {
              try (DiskImage image = image(run, forgetful)) {
                grants.moveAndRewrite();
                Steps.kill(run, Steps.concat(others, informed, forgetful));
                putBack(run, image, forgetful, inPlace);
              }
            });
        Steps.start(run, Steps.concat(others, forgetful));
        meanwhile.run();
        Steps.giveTimeToErr(run);
        Steps.expectExplains(run, forgetful, "whose disk lacks acknowledged writes");
        Steps.bringBack(run, List.of(informed));
        nodes.forEach(LocalNode::awaitReady);
        run.load().awaitRecovery();
      }
    };
  }

  static DiskImage image(Run run, LocalNode node) {
    run.fault("take an image of the disk of " + node, () -> {});
    return DiskImage.of(node);
  }

  static void putBack(Run run, DiskImage image, LocalNode node, boolean inPlace) {
    if (inPlace) {
      run.fault("roll the disk of " + node + " back in place", image::rollBack);
    } else {
      run.fault("restore " + node + " from a copy", () -> image.copyTo(node));
    }
  }
}
