package dev.rangefence.raft.snapshot;

import dev.rangefence.core.Bytes;
import dev.rangefence.raft.LogPosition;
import dev.rangefence.raft.Names;
import java.util.List;

/**
 * What a snapshot consists of.
 *
 * @param position the last log entry that it stands in for
 * @param commandIndex a machine that has applied this much has no need of it
 * @param raftState what the Raft library wants kept with it, and the ancestry of its entries
 */
public record Manifest(LogPosition position, long commandIndex, Bytes raftState, List<Part> parts) {
  /** One file, with its CRC-32C. */
  public record Part(String name, long bytes, long checksum) {
    public Part {
      Names.check("snapshot's file", name);
    }
  }

  public long index() {
    return position.index();
  }

  public long bytes() {
    return parts.stream().mapToLong(Part::bytes).sum();
  }
}
