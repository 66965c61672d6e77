package dev.rangefence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.internal.Change;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The codecs that are written by hand, against those derived for records of the same shape. */
final class WriteCodecsTest {
  private static final Key KEY = Key.of("{t}a");

  record DerivedWrite(
      long mapEpoch, Transaction transaction, byte field, byte length, ServerTime deadline) {}

  record UndatedWrite(byte tag, long mapEpoch, Transaction transaction) {}

  record UndatedPong(byte tag, long mapEpoch, long leaseNanos) {}

  record DerivedCommitted(Version version, List<Key> removed) {}

  @Test
  void aWriteHasTheDerivedFormat() {
    Transaction transaction =
        new Transaction(
            List.of(new Transaction.KeyCheck(KEY, Condition.IF_ABSENT)),
            List.of(new Transaction.PrefixCheck(new Prefix(KEY), Fingerprint.EMPTY)),
            List.of(new Change(KEY, Bytes.utf8("v")), new Change(Key.of("{t}b"), null)),
            true);

    assertSameFormat(
        Request.Write.CODEC,
        new Request.Write(7, transaction, new ServerTime(1, 2), false),
        DerivedWrite.class,
        new DerivedWrite(7, transaction, (byte) 1, (byte) 16, new ServerTime(1, 2)));
  }

  /** It could land at any time, on top of a later write (C10). */
  @Test
  void aWriteWithNoDeadlineIsRefused() {
    UndatedWrite write = new UndatedWrite((byte) 2, 7, Transaction.of(KEY, Bytes.EMPTY));

    assertThat(CacheMessage.CODEC.decode(Codec.of(UndatedWrite.class).encode(write)))
        .isEqualTo(new Request.Unsupported());
  }

  @Test
  void aServerThatTellsNoTimeIsRefused() {
    UndatedPong pong = new UndatedPong((byte) 70, 7, 0);

    assertThat(CacheMessage.CODEC.decode(Codec.of(UndatedPong.class).encode(pong)))
        .isEqualTo(new Request.Unsupported());
  }

  @Test
  void aWritesReplyHasTheFormatOfItsDerivedCodec() {
    Version version = new Version(9);

    assertSameFormat(
        Reply.Committed.CODEC,
        new Reply.Committed(version, List.of(KEY)),
        DerivedCommitted.class,
        new DerivedCommitted(version, List.of(KEY)));
  }

  private static <T, D> void assertSameFormat(Codec<T> byHand, T value, Class<D> type, D twin) {
    byte[] derived = Codec.of(type).encode(twin);
    assertThat(byHand.encode(value)).isEqualTo(derived);
    assertThat(byHand.decode(derived)).isEqualTo(value);
  }
}
