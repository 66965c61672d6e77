package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.admission.Ancestry;
import dev.rangefence.raft.log.SegmentLog;
import dev.rangefence.raft.snapshot.Manifest;
import dev.rangefence.raft.snapshot.Shelf;
import java.util.List;
import java.util.Optional;

/**
 * Reads a replica's {@link Ancestry} from its snapshot and its log. A snapshot keeps its part as an
 * extra field of JRaft's metadata, so every copy of the snapshot has it too. Any thread.
 */
record StoredAncestry(Shelf shelf, SegmentLog log) {
  private static final Codec<Ancestry> CODEC = Codec.of(Ancestry.class);

  /** Far above the numbers of JRaft's own fields. */
  private static final int FIELD = 1000;

  Ancestry read() {
    return upTo(log.last().index());
  }

  /** The {@link Manifest#raftState} of a new snapshot. Call it before that is on the shelf. */
  Bytes addTo(SnapshotMeta meta) {
    ByteString ancestry = ByteString.copyFrom(CODEC.encode(upTo(meta.getLastIncludedIndex())));
    UnknownFieldSet extra =
        UnknownFieldSet.newBuilder()
            .addField(
                FIELD, UnknownFieldSet.Field.newBuilder().addLengthDelimited(ancestry).build())
            .build();
    return Bytes.wrap(meta.toBuilder().setUnknownFields(extra).build().toByteArray());
  }

  private Ancestry upTo(long index) {
    Ancestry known = shelf.latest().map(StoredAncestry::of).orElse(Ancestry.NONE);
    while (known.last().index() < index) {
      Optional<LogPoint> next = log.pointAt(known.last().index() + 1);
      if (next.isEmpty()) {
        break; // An uncommitted tail has just been cut off.
      }
      known = known.then(next.get()).then(endOfTerm(next.get(), index));
    }
    return known;
  }

  private LogPoint endOfTerm(LogPoint first, long limit) {
    long inside = first.index();
    long beyond = limit + 1;
    while (beyond - inside > 1) {
      long middle = (inside + beyond) >>> 1;
      if (log.pointAt(middle).filter(it -> it.term() == first.term()).isPresent()) {
        inside = middle;
      } else {
        beyond = middle;
      }
    }
    return new LogPoint(first.term(), inside);
  }

  /** A snapshot that 0.3.2 or an earlier release took has no such field. */
  private static Ancestry of(Manifest snapshot) {
    List<ByteString> stored =
        SnapshotAdapter.metaOf(snapshot)
            .getUnknownFields()
            .getField(FIELD)
            .getLengthDelimitedList();
    return stored.isEmpty()
        ? Ancestry.NONE.then(snapshot.point())
        : CODEC.decode(stored.getFirst().toByteArray());
  }
}
