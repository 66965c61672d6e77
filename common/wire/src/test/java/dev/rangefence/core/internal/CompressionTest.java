package dev.rangefence.core.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.codec.ValueCodec;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.LentBytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressionTest {
  private static final String TEXT = "{\"allow\":\"read\"},".repeat(100);
  private static final Bytes PLAIN = Bytes.utf8(TEXT);
  private static final Bytes COMPRESSED = Compression.compress(PLAIN);
  private static final Key KEY = Key.of("key");
  private static final Codec<Change> CHANGE = Codec.of(Change.class);

  /** A change as a release without compression declares it. */
  record OldChange(Key key, boolean present, String value) {}

  @Test
  void everyViewOfACompressedValueShowsWhatWasWritten() {
    CRC32C expected = new CRC32C();
    CRC32C found = new CRC32C();
    PLAIN.update(expected);
    COMPRESSED.update(found);

    assertThat(Compression.stored(COMPRESSED).length).isLessThan(100);
    assertThat(COMPRESSED.length()).isEqualTo(TEXT.length());
    assertThat(COMPRESSED.toUtf8()).isEqualTo(TEXT);
    assertThat(COMPRESSED.toByteArray()).isEqualTo(PLAIN.toByteArray());
    assertThat(Raw.array(COMPRESSED)).isEqualTo(PLAIN.toByteArray());
    assertThat(COMPRESSED.asBuffer()).isEqualTo(PLAIN.asBuffer());
    assertThat(found.getValue()).isEqualTo(expected.getValue());
    assertThat(COMPRESSED).isEqualTo(PLAIN).hasSameHashCodeAs(PLAIN);
    assertThat(COMPRESSED).isNotEqualTo(Compression.compress(Bytes.utf8(TEXT.replace('r', 'l'))));
  }

  @Test
  void aValueThatLooksLikeACompressedFormIsJustAValue() {
    Bytes lookalike = Bytes.copyOf(Compression.stored(COMPRESSED));

    assertThat(CHANGE.decode(CHANGE.encode(new Change(KEY, lookalike))).value())
        .isEqualTo(lookalike)
        .isNotEqualTo(PLAIN);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1024, 1025, 20_000, 131_072, 131_073, Limits.MAX_VALUE_BYTES})
  void onlyWhatShrinksAndIsNotSmallIsCompressed(int length) {
    byte[] noise = new byte[length];
    new SplittableRandom(length).nextBytes(noise);
    Bytes zeros = Compression.compress(Bytes.wrap(new byte[length]));

    assertThat(Compression.stored(Compression.compress(Bytes.wrap(noise)))).isSameAs(noise);
    assertThat(Compression.isCompressed(zeros)).isEqualTo(length > Compression.MAX_PLAIN_BYTES);
    assertThat(Arrays.equals(zeros.toByteArray(), new byte[length])).isTrue();
  }

  @Test
  void aChangeTravelsCompressed() {
    Change change = new Change(KEY, COMPRESSED);
    byte[] kept = CHANGE.encode(change);

    assertThat(kept.length).isLessThan(100);
    assertThat(CHANGE.decode(kept)).isEqualTo(change);
  }

  @Test
  void aReaderWithoutCompressionRejectsTheMark() {
    byte[] kept = CHANGE.encode(new Change(KEY, COMPRESSED));

    assertThatThrownBy(() -> Codec.of(OldChange.class).decode(kept))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void anAnswerTravelsCompressed() {
    AnswerBatch sent = new AnswerBatch(1).found(0, false, 0, 7, COMPRESSED);
    byte[] kept = AnswerBatch.CODEC.encode(sent);

    assertThat(kept.length).isLessThan(100);
    assertThat((LentBytes) AnswerBatch.CODEC.decode(kept).value(0))
        .returns(PLAIN.length(), LentBytes::length)
        .returns(PLAIN.asBuffer(), LentBytes::view)
        .returns(PLAIN, LentBytes::copy);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 10, Limits.MAX_VALUE_BYTES + 1})
  void aFormThatClaimsAnImpossibleLengthIsRejectedUnread(int claimed) {
    assertThatThrownBy(() -> claiming(claimed))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("expands to " + claimed);
  }

  @Test
  void aFormThatHoldsMoreOrLessThanItClaimsIsDamaged() {
    assertThat(claiming(TEXT.length())).isEqualTo(PLAIN);
    assertThatThrownBy(claiming(TEXT.length() - 1)::toUtf8).hasMessageContaining("damaged");
    assertThatThrownBy(claiming(TEXT.length() + 1)::toUtf8).hasMessageContaining("damaged");
  }

  @Test
  void aFieldsLimitIsOnWhatWasWritten() {
    ByteBuf encoded = Unpooled.buffer();
    ValueCodec.write(COMPRESSED, encoded);

    assertThatThrownBy(() -> ValueCodec.read(encoded, TEXT.length() - 1))
        .hasMessageContaining("past the limit");
  }

  @Test
  void anyDamageYieldsAnErrorOrAValueOfTheClaimedLength() {
    SplittableRandom random = new SplittableRandom(1);
    int errors = 0;
    for (int round = 0; round < 10_000; round++) {
      byte[] form = Compression.stored(COMPRESSED).clone();
      form[random.nextInt(Integer.BYTES, form.length)] = (byte) random.nextInt();
      try {
        assertThat(Compression.restore(Compression.header(COMPRESSED), form).toByteArray())
            .hasSize(TEXT.length());
      } catch (MalformedException expected) {
        errors++;
      }
    }
    assertThat(errors).isPositive();
  }

  private static Bytes claiming(int length) {
    byte[] form = Compression.stored(COMPRESSED).clone();
    ByteBuffer.wrap(form).putInt(length);
    return Compression.restore(Compression.header(COMPRESSED), form);
  }
}
