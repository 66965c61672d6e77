package dev.rangefence.raft.admission;

import dev.rangefence.raft.Member;
import java.util.List;

/**
 * What a replica keeps on disk about itself and its peers.
 *
 * @param lineage a random number drawn when the group was founded, which tells it from any other
 *     group of that name; 0 until known
 * @param founders the first voters, who stand until the log names any
 */
public record Ledger(
    String node,
    long lineage,
    Standing standing,
    Mark own,
    List<String> founders,
    List<Acquaintance> peers) {

  /** A peer, and the furthest mark that it has shown. */
  public record Acquaintance(Member member, Mark mark) {}

  public static Ledger blank(String node) {
    return new Ledger(node, 0, Standing.UNPROVEN, Mark.BLANK, List.of(), List.of());
  }

  /** This ledger, as read from a copy of the file that held it. */
  Ledger copied() {
    Standing doubted = standing == Standing.SOUND ? Standing.UNPROVEN : standing;
    return new Ledger(node, lineage, doubted, own, founders, peers);
  }
}
