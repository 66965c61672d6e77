package dev.rangefence.raft.admission;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.disk.CheckedFile;
import dev.rangefence.raft.disk.DamagedException;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A roster on disk. Format 2 is read too, and the first write replaces it in one step. So an
 * upgrade cannot be caught half done, and a release that knows no boots refuses the folder
 * afterwards.
 */
public final class RosterFile {
  private static final Logger LOG = System.getLogger(RosterFile.class.getName());
  private static final int FORMAT = 3;
  private static final Codec<Roster.Image> CODEC = Codec.of(Roster.Image.class);

  private final Path path;
  private final CheckedFile<Roster.Image> file;

  /** A copy of the lineage, which stays when an operator deletes the roster. */
  private final CheckedFile<Origin> origin;

  private record Origin(long lineage) {}

  public RosterFile(Path groupFolder) {
    path = groupFolder.resolve("ledger");
    file = new CheckedFile<>(path, FORMAT, CODEC, Map.of(2, Format2::decode));
    origin = new CheckedFile<>(groupFolder.resolve("lineage"), Codec.of(Origin.class));
  }

  /** The node that this folder belongs to, if it says. */
  public Optional<String> owner() throws IOException {
    return read().map(Roster.Image::node);
  }

  /**
   * Returns a blank roster if there is none.
   *
   * @throws IOException if it is another node's, or of an unknown format
   */
  public Roster.Image readAs(Member self) throws IOException {
    Roster.Image image = read().orElse(Roster.Image.blank(self));
    if (!image.node().equals(self.name())) {
      throw new IOException(
          "%s belongs to node %s, not to %s"
              .formatted(path.getParent(), image.node(), self.name()));
    }
    return image;
  }

  public void write(Roster.Image image) throws IOException {
    file.write(image);
    if (image.lineage() != 0 && image.lineage() != lastLineage()) {
      try {
        origin.write(new Origin(image.lineage()));
      } catch (IOException e) {
        // The roster is stored, and nothing that is promised rests on the copy.
        LOG.log(Level.WARNING, "cannot keep the lineage beside " + path, e);
      }
    }
  }

  /** The lineage of the last roster that had one, even if that is gone, or 0. */
  public long lastLineage() {
    try {
      return origin.read().map(Origin::lineage).orElse(0L);
    } catch (IOException unreadable) {
      return 0;
    }
  }

  /** A damaged roster counts as none, since peers remember what matters in it. */
  private Optional<Roster.Image> read() throws IOException {
    try {
      return file.read();
    } catch (DamagedException e) {
      return Optional.empty();
    }
  }

  /** Its boot counts serve as boot numbers. Its inode, terms and indexes are of no more use. */
  private record Format2(
      String inode,
      String node,
      long lineage,
      Standing standing,
      Reach own,
      List<String> founders,
      List<Peer> peers) {
    private static final Codec<Format2> CODEC = Codec.of(Format2.class);

    enum Standing {
      SOUND,
      UNPROVEN,
      BEHIND
    }

    record Reach(long boot, long term, long index) {}

    record Peer(Member member, Reach reach) {}

    static Roster.Image decode(ByteBuffer bytes) {
      Format2 old = CODEC.decode(bytes);
      return new Roster.Image(
          old.node,
          null,
          old.lineage,
          switch (old.standing) {
            case SOUND -> DiskState.INTACT;
            case UNPROVEN -> DiskState.NEW;
            case BEHIND -> DiskState.BEHIND;
          },
          Stream.concat(
                  Stream.of(new Boot(old.node, old.own.boot())),
                  old.peers.stream().map(it -> new Boot(it.member().name(), it.reach().boot())))
              .filter(boot -> boot.number() != 0)
              .toList(),
          old.founders,
          old.peers.stream().map(Peer::member).toList());
    }
  }
}
