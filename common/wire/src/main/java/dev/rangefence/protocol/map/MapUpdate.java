package dev.rangefence.protocol.map;

import dev.rangefence.core.Interval;
import dev.rangefence.core.codec.Codec;
import java.util.List;

/**
 * What changed in the range map between two epochs. An update from epoch 0 is a whole map, and
 * replaces whatever its receiver had.
 *
 * <p>Each part states a result, not a step, so an update fits any map from {@code fromEpoch} on.
 *
 * @param spans in the order of the changes: a later one overrides an earlier one
 * @param left the ids of servers that are gone, and that no span names any longer
 */
public record MapUpdate(
    long fromEpoch, long toEpoch, List<CacheServer> joined, List<Span> spans, List<Long> left) {

  /** Positions and the id of their owner, which may be {@link CacheServer#NOBODY}. */
  public record Span(Interval interval, long owner) {
    /** Written out, since a whole map has tens of thousands. It matches the derived form. */
    public static final Codec<Span> CODEC =
        Codec.of(
            (span, out) ->
                out.writeLong(span.interval.first())
                    .writeLong(span.interval.last())
                    .writeLong(span.owner),
            in -> new Span(new Interval(in.readLong(), in.readLong()), in.readLong()));
  }

  /** The update for a map that is at {@code epoch} and has nothing to learn. */
  public static MapUpdate none(long epoch) {
    return new MapUpdate(epoch, epoch, List.of(), List.of(), List.of());
  }

  /** The number of changes, which is what the update costs to keep and to send. */
  public int size() {
    return joined.size() + spans.size() + left.size();
  }
}
