package dev.rangefence.protocol;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * What a client and a server say about the client's copy of a page (R7). Both are optional fields,
 * and a server sends an {@link Answer} only to an {@link Ask}.
 */
public final class PageCopy {
  private static final int FIELD = 2;
  private static final int ASK_BYTES = Long.BYTES + 1;
  private static final int ANSWER_BYTES = Long.BYTES + 2;

  private PageCopy() {}

  /**
   * @param heldDigest the {@link Reply.Listed#digest} of the page that the client has, or 0
   */
  public record Ask(long heldDigest, boolean wantsLease) {
    static void writeOptional(@Nullable Ask ask, ByteBuf out) {
      if (ask != null) {
        out.writeByte(FIELD).writeByte(ASK_BYTES);
        out.writeLong(ask.heldDigest).writeBoolean(ask.wantsLease);
      }
    }

    static @Nullable Ask readOptional(ByteBuf in) {
      return OpenEndedCodec.enterField(FIELD, ASK_BYTES, in)
          ? new Ask(in.readLong(), in.readBoolean())
          : null;
    }
  }

  /**
   * @param unchanged whether the page is the one that the client has. The reply then has no keys.
   * @param leaseNanos for all leases of the link, as in every {@link Reply}
   */
  public record Answer(boolean unchanged, boolean leased, long leaseNanos) {
    static void writeOptional(@Nullable Answer answer, ByteBuf out) {
      if (answer != null) {
        out.writeByte(FIELD).writeByte(ANSWER_BYTES);
        out.writeBoolean(answer.unchanged).writeBoolean(answer.leased).writeLong(answer.leaseNanos);
      }
    }

    static @Nullable Answer readOptional(ByteBuf in) {
      return OpenEndedCodec.enterField(FIELD, ANSWER_BYTES, in)
          ? new Answer(in.readBoolean(), in.readBoolean(), in.readLong())
          : null;
    }
  }
}
