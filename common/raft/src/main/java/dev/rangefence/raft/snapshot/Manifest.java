package dev.rangefence.raft.snapshot;

import dev.rangefence.core.Bytes;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Names;
import java.util.List;

/**
 * What a snapshot consists of.
 *
 * @param point the last log entry that it stands in for
 * @param commandIndex a machine that has applied this much has no need of it
 * @param raftState what the Raft library wants kept with it, and the ancestry of its entries
 */
public record Manifest(LogPoint point, long commandIndex, Bytes raftState, List<Part> parts) {
  /** One file, with its CRC-32C. */
  public record Part(String name, long bytes, long checksum) {
    public Part {
      Names.check("snapshot's file", name);
    }
  }

  public long index() {
    return point.index();
  }

  public long bytes() {
    return parts.stream().mapToLong(Part::bytes).sum();
  }
}
