package dev.rangefence.raft.jraft;

import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;

/** What a {@link SlowLinks slow leader} asks of its followers. */
sealed interface SuccessionMessage {
  Protocol<SuccessionMessage> PROTOCOL =
      Protocol.of("raft-succession", 1, SuccessionMessage.class, Role.STORAGE, Role.CONTROLLER);

  /** Could the receiver lead {@code group}, with quick links to a majority without the sender? */
  @Tag(1)
  record CouldYouLead(String group) implements SuccessionMessage {}

  @Tag(2)
  record Answer(boolean yes) implements SuccessionMessage {}
}
