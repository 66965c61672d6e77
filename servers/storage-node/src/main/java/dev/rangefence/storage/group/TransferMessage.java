package dev.rangefence.storage.group;

import dev.rangefence.core.Address;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.storage.tablet.Command;
import dev.rangefence.store.directory.GroupPoint;
import org.jspecify.annotations.Nullable;

/**
 * How the group that sends a tablet gets entries into the log of the group that receives it, and
 * what else storage nodes tell each other outside their logs.
 */
public sealed interface TransferMessage {
  Protocol<TransferMessage> PROTOCOL =
      Protocol.of("tablet-transfer", 3, TransferMessage.class, Role.STORAGE);

  /**
   * @param sender the point in the sending group's log that the step rests on (G11)
   * @param relay whether a replica that does not lead should pass it on (G12)
   */
  @Tag(0)
  record Deliver(Command.Arrival step, GroupPoint sender, boolean relay)
      implements TransferMessage {}

  /** The step was applied, at or before {@code point}. */
  @Tag(1)
  record Delivered(boolean accepted, GroupPoint point) implements TransferMessage {}

  /** The step may or may not be applied. Every step may be repeated. */
  @Tag(2)
  record TryAgain(@Nullable Address leader) implements TransferMessage {}

  /** A leader's {@link RecordNews}. */
  @Tag(3)
  record OnRecord(GroupPoint through) implements TransferMessage {}

  /** How far the follower knows the log to be on record, in the term that it has reached. */
  @Tag(4)
  record Noted(GroupPoint known) implements TransferMessage {}

  /** Asks a follower to have the controllers commit its leader's point. */
  @Tag(20)
  record SaveFor(GroupPoint point) implements TransferMessage {}

  @Tag(21)
  record Saved(boolean committed) implements TransferMessage {}
}
