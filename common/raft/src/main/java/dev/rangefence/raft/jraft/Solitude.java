package dev.rangefence.raft.jraft;

import dev.rangefence.raft.Folders;
import dev.rangefence.raft.admission.Inquiry;
import dev.rangefence.raft.admission.Records;
import dev.rangefence.raft.disk.DamagedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * G9 for a replica that takes itself for its group's only voter. JRaft elects such a replica as it
 * starts, with no message that the {@link Gate} could hold back, and it knows of no peer to ask.
 *
 * <p>So it first listens. If the group has grown since this disk was current, its other members
 * call four times a second. No peer is admitted before this replica has stored its name, so a call
 * from a member that it does not know shows that the disk has forgotten.
 */
final class Solitude {
  private static final Duration LISTENING = Duration.ofSeconds(1);
  private static final int MAX_CALLS = 16;

  private final Group<?, ?> group;
  private final BlockingQueue<Inquiry> calls = new ArrayBlockingQueue<>(MAX_CALLS);

  Solitude(Group<?, ?> group) {
    this.group = group;
  }

  /** Takes an inquiry that came while the replica was not running. Any thread may call it. */
  void overhear(Inquiry inquiry) {
    // One who wants proof may be a newcomer, not admitted yet.
    if (!inquiry.wantsProof()) {
      calls.offer(inquiry);
    }
  }

  /**
   * Call it before the replica's files are opened.
   *
   * @throws DamagedException from the first such call on, until the files have been discarded
   */
  void check(Records records) throws IOException, InterruptedException {
    Path verdict = group.data().resolve("outgrown");
    calls.clear();
    long endNanos = System.nanoTime() + LISTENING.toNanos();
    while (records.seemsAlone()) {
      Inquiry call = calls.poll(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (call == null) {
        break;
      } else if (!records.isForeign(call.lineage())) {
        // The verdict is stored first, since a replica that knows a peer no longer listens.
        Folders.create(verdict);
        CompletableFuture.runAsync(() -> records.meet(call.from()), group.around().loop()).join();
      }
    }
    if (Files.exists(verdict)) {
      throw new DamagedException(group.data(), "it is from before the group had other members");
    }
  }
}
