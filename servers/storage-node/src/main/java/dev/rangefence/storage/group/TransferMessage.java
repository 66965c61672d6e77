package dev.rangefence.storage.group;

import dev.rangefence.core.Address;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.storage.tablet.Command;
import org.jspecify.annotations.Nullable;

/** How the group that sends a tablet gets entries into the log of the group that receives it. */
public sealed interface TransferMessage {
  Protocol<TransferMessage> PROTOCOL =
      Protocol.of("tablet-transfer", 1, TransferMessage.class, Role.STORAGE);

  @Tag(0)
  record Deliver(Command.Arrival step) implements TransferMessage {}

  /** The step was applied. */
  @Tag(1)
  record Delivered(boolean accepted) implements TransferMessage {}

  /** The step may or may not be applied. Every step may be repeated. */
  @Tag(2)
  record TryAgain(@Nullable Address leader) implements TransferMessage {}
}
