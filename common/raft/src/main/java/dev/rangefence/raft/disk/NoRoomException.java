package dev.rangefence.raft.disk;

import java.io.IOException;

/** A replica needs a new copy of its state, for which the disk has room only without the old. */
public final class NoRoomException extends IOException {
  public NoRoomException(long bytes) {
    super("it is too far behind, and a new copy of " + bytes + " bytes does not fit beside it");
  }
}
