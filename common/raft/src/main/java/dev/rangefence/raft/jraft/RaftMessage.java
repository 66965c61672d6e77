package dev.rangefence.raft.jraft;

import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.raft.admission.Boot;
import dev.rangefence.raft.admission.Inquiry;
import dev.rangefence.raft.admission.Report;
import java.util.List;

/**
 * What replicas say to each other. Two nodes have a connection each way for each of the {@link
 * Lanes}.
 */
sealed interface RaftMessage {
  /** An append is full at this size, and may go past it by one command. */
  int APPEND_BYTES = 1 << 20;

  Protocol<RaftMessage> PROTOCOL =
      Protocol.of("raft", 4, RaftMessage.class, Role.STORAGE, Role.CONTROLLER)
          .openTo(Protocol.Audience.NEWCOMERS)
          .withMaxFrameBytes(Limits.MAX_FRAME_BYTES + 2 * APPEND_BYTES);

  sealed interface Request extends RaftMessage {
    String group();
  }

  /** It names its receiver, because an address may have passed to another node. */
  @Tag(1)
  record Call(String group, String from, String to, long lineage, List<Boot> boots, Packet request)
      implements Request {}

  @Tag(2)
  record Reply(List<Boot> boots, Packet response) implements RaftMessage {}

  /** Whoever is at the address answers, and says who it is. */
  @Tag(3)
  record Inquire(String group, Inquiry inquiry) implements Request {}

  @Tag(4)
  record Reported(Report report) implements RaftMessage {}

  /** The request was not acted on. */
  @Tag(5)
  record Declined(String reason) implements RaftMessage {}
}
