package dev.rangefence.controller.state;

/** Why the controllers have stopped: storage shows that their state is not its history's (I4). */
public enum Halt {
  /** Storage is in use, and the controllers know nothing. */
  STATE_LOST(
      "these controllers are empty, but storage holds a cluster's data. If other controllers of"
          + " that cluster still work, point this one at them. Otherwise run 'rangefence recover'"),

  /** Storage has a token that the controllers have not issued. */
  STATE_OLD(
      "these controllers are older than storage, as after a restore from a copy. If other"
          + " controllers of the cluster still work, wipe this one. Otherwise run 'rangefence"
          + " recover'"),

  /** Storage has another id, or none, or a group of it has two histories. */
  OTHER_STORAGE(
      "storage is empty or another cluster's, or its disks are from two histories. If a"
          + " node's health names two histories or another cluster, do as it says and leave the"
          + " controllers alone. Otherwise bring back the storage that these controllers ran on,"
          + " or wipe the controllers' folders to start again with what is there"),

  /** As {@link #STATE_OLD}, but a voter that may have the newer state has yet to answer. */
  VOTER_AWAY(
      "these controllers are older than storage, and one of them is away. Start it: they then go on"
          + " by themselves. If it is gone for good, use the command 'recover'"),

  /** A recovery is under way, which any later leader carries on. */
  REBUILDING("the controllers are being rebuilt from storage, which takes about 15 s");

  private final String advice;

  Halt(String advice) {
    this.advice = advice;
  }

  /** What is wrong and what to do, for an operator. */
  public String advice() {
    return advice;
  }

  /** Whether rebuilding the controllers from storage would end it. */
  public boolean isRecoverable() {
    return this != OTHER_STORAGE;
  }
}
