package dev.rangefence.cache.handover;

import dev.rangefence.cache.keys.handover.Hint;
import dev.rangefence.cache.keys.reads.KnownHashes;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import java.util.List;

/** What a range's next owner asks of its last. {@code copy} is a random number for each copy. */
public sealed interface HandoverMessage {
  Protocol<HandoverMessage> PROTOCOL =
      Protocol.of("handover", 3, HandoverMessage.class, Role.CACHE);

  /**
   * Asks for the next entries of {@code interval} whose count of uses lies in the given bounds.
   *
   * @param first whether this begins the copy, and so the log of what is written behind it
   */
  @Tag(1)
  record Fetch(long copy, boolean first, Interval interval, int minUses, int maxUses, long cursor)
      implements HandoverMessage {}

  /**
   * @param cursor where to go on, or negative if that was all
   */
  @Tag(2)
  record Page(List<Hint> hints, long cursor) implements HandoverMessage {}

  /** The asker's install has replaced {@code guard}, so no write under it can land any more. */
  @Tag(3)
  record Succeeded(long copy, Token guard) implements HandoverMessage {}

  /**
   * @param tenures those that ended under that guard; none if the server cannot vouch for the copy
   * @param written the hashes of the keys that it has sent writes for since the copy began
   * @param keySets those tenures' sets of existing keys, or some of them
   */
  @Tag(4)
  @SuppressWarnings("ArrayRecordComponent") // Messages are not compared.
  record Changes(List<Tenure.Run> tenures, int[] written, List<KnownHashes> keySets)
      implements HandoverMessage {}
}
