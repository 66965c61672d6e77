package dev.rangefence.raft.admission;

import dev.rangefence.raft.Folders;
import dev.rangefence.raft.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** One network cannot have two processes at one address, so a test must feign that. */
public final class Copies {
  private Copies() {}

  /** Makes a copy of a node's folder believe that it has always been where {@code twin} is. */
  public static void settle(Path folder, Member twin) throws IOException {
    for (Path group : Folders.list(folder)) {
      if (Files.exists(group.resolve("ledger"))) {
        RosterFile file = new RosterFile(group);
        Roster.Image was = file.readAs(twin);
        file.write(
            new Roster.Image(
                was.node(),
                twin.address(),
                was.lineage(),
                was.disk(),
                was.boots(),
                was.founders(),
                was.peers()));
      }
    }
  }
}
