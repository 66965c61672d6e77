package dev.rangefence.protocol;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Lengths;
import dev.rangefence.core.internal.Limits;
import io.netty.buffer.ByteBuf;

/** The two things that are encoded once for every key that is read, and so are written by hand. */
final class ReadCodecs {
  private static final Codec<Refusal> REFUSAL = Codec.of(Refusal.class);

  // An answer begins with 16 bits: its kind, whether it is leased, and its index.
  private static final int FOUND = 0;
  private static final int UNCHANGED = 1 << 14;
  private static final int ABSENT = 2 << 14;
  private static final int DECLINED = 3 << 14;
  private static final int KIND = 3 << 14;
  private static final int LEASED = 1 << 13;
  private static final int INDEX = LEASED - 1;

  /** A version is never negative, which leaves its top bit for the wish of a lease. */
  private static final long WANTS_LEASE = Long.MIN_VALUE;

  private ReadCodecs() {}

  static final class Asks implements Codec<Request.Ask> {
    @Override
    public void write(Request.Ask ask, ByteBuf out) {
      Lengths.writePayload(ask.key(), out);
      out.writeLong(ask.held().value() | (ask.wantsLease() ? WANTS_LEASE : 0));
    }

    @Override
    public Request.Ask read(ByteBuf in) {
      Key key = Key.wrap(Lengths.readBytes(in, Limits.MAX_KEY_BYTES));
      long held = in.readLong();
      return new Request.Ask(key, new Version(held & ~WANTS_LEASE), (held & WANTS_LEASE) != 0);
    }
  }

  static final class Answers implements Codec<Answer> {
    @Override
    public void write(Answer answer, ByteBuf out) {
      if (answer instanceof Answer.Found found) {
        out.writeShort(head(FOUND, found.leased(), found.index()))
            .writeLong(found.version().value());
        Lengths.writePayload(found.value(), out);
      } else if (answer instanceof Answer.Unchanged unchanged) {
        out.writeShort(head(UNCHANGED, unchanged.leased(), unchanged.index()));
      } else if (answer instanceof Answer.Absent absent) {
        out.writeShort(head(ABSENT, absent.leased(), absent.index()));
      } else {
        out.writeShort(head(DECLINED, false, answer.index()));
        REFUSAL.write(((Answer.Declined) answer).why(), out);
      }
    }

    private static int head(int kind, boolean leased, int index) {
      return kind | (leased ? LEASED : 0) | (index & INDEX);
    }

    @Override
    public Answer read(ByteBuf in) {
      int head = in.readUnsignedShort();
      int index = head & INDEX;
      boolean leased = (head & LEASED) != 0;
      return switch (head & KIND) {
        case FOUND ->
            new Answer.Found(index, leased, new Version(in.readLong()), new LentBytes(in));
        case UNCHANGED -> new Answer.Unchanged(index, leased);
        case ABSENT -> new Answer.Absent(index, leased);
        default -> new Answer.Declined(index, REFUSAL.read(in));
      };
    }
  }
}
