package dev.rangefence.raft.admission;

import dev.rangefence.core.Address;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.raft.LogPoint;
import java.util.List;

/** What a replica that is not admitted is waiting for, and what an operator can do about it. */
final class Obstacles {
  static final String STARTING = "starting";
  static final String CATCHING_UP = "catching up";
  static final String DISPLACED =
      "waiting because another process has replaced this one: stop this one, unless that is gone";

  static final String NOT_LED =
      "waiting for a leader to bring this replica up to date: start the group's voters, or add it";
  static final String NOT_STORED = "waiting to store this start: check the disk";
  static final String WITNESSES =
      "waiting for the rest of the cluster to confirm that no newer data exists: "
          + "start its other nodes";

  private Obstacles() {}

  static String rival(Address address) {
    return "waiting while the process at %s has this node's name: stop one of the two"
        .formatted(address);
  }

  static String leader(String name) {
    return "waiting for the leader, %s, to admit this replica: check that it can be reached"
        .formatted(name);
  }

  static String forked(RollCall roll) {
    return "waiting to replace entries that the group gave up: "
        + (roll.silentVoters().isEmpty()
            ? "most disks have them, so stop this node, move the group's folder aside, and see"
                + " \"Lost disks\" in deployment.md"
            : "start the group's other voters");
  }

  static String founder(String name) {
    return "waiting for %s to found the group: see its health check".formatted(name);
  }

  static String witnessFailure(Throwable failure) {
    return "waiting for confirmation that no newer data exists: "
        + Causes.unwrap(failure).getMessage();
  }

  static String behindWitnesses(RollCall roll, LogPoint acknowledged) {
    String remedy =
        roll.silentVoters().isEmpty()
            ? "bring back a newer disk"
            : "start " + String.join(" or ", roll.silentVoters());
    return ("waiting for newer data: entry %d of term %d was acknowledged, and no disk that answers"
            + " has it: %s, or see \"Lost disks\" in deployment.md")
        .formatted(acknowledged.index(), acknowledged.term(), remedy);
  }

  static String abandoned(LogPoint acknowledged) {
    return ("this disk is from a history that the cluster abandoned when it went back in time: it"
            + " went on without entry %d of term %d, which was acknowledged. Stop this node, keep"
            + " its folder, and see \"Two histories\" in deployment.md")
        .formatted(acknowledged.index(), acknowledged.term());
  }

  static String twoHistories(String peer, LogPoint acknowledged) {
    return ("this disk and %s are from two histories, since the cluster once went back in"
            + " time: that node knows entry %d of term %d, which was acknowledged, and this disk"
            + " went on without it. Choose one, as \"Two histories\" in deployment.md says")
        .formatted(peer, acknowledged.index(), acknowledged.term());
  }

  static String tooFewVoters(RollCall roll) {
    if (roll.hasSuccessors()) {
      return "this disk is a copy from before the group's ledgers were deleted, and catches up once"
          + " the group works without it: start its other voters, or move this folder aside";
    } else if (roll.hasStrangers()) {
      return "this disk or a peer's is from another cluster, or is a copy from before the group's"
          + " ledgers were deleted: move that folder aside";
    } else if (!roll.isVoter()) {
      return "waiting for a leader to admit this replica: start the group's voters, or add it";
    }
    List<String> behind = roll.votersWhoseDisksAre(DiskState.BEHIND);
    String losses =
        behind.isEmpty() ? "" : " (empty or outdated disks: " + String.join(", ", behind) + ")";
    List<String> moved = roll.votersWhoseDisksAre(DiskState.MOVED);
    String copies =
        moved.isEmpty()
            ? ""
            : ". At a new address, %s may be a copy, and counts only with every voter up: start one that is gone on an empty folder"
                .formatted(String.join(", ", moved));
    return roll.silentVoters().isEmpty()
        ? "waiting for a current disk%s: bring one back, or see \"Lost disks\" in deployment.md"
            .formatted(losses)
        : "waiting for %s%s: start them, or repair the network%s"
            .formatted(String.join(", ", roll.silentVoters()), losses, copies);
  }
}
