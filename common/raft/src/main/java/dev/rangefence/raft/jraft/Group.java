package dev.rangefence.raft.jraft;

import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.StateMachine;
import dev.rangefence.raft.Witnesses;
import java.nio.file.Path;

/**
 * What one replica was opened with. Its folder holds the roster and {@link #data}.
 *
 * @param loop the machine's loop
 */
record Group<C, R>(
    String name,
    Path folder,
    StateMachine<C, R> machine,
    Loop loop,
    Witnesses witnesses,
    NodeContext context) {

  /** All that peers can replace: the vote, the log, the snapshots and the machine's files. */
  Path data() {
    return folder.resolve("data");
  }

  Path machineFolder() {
    return data().resolve("machine");
  }
}
