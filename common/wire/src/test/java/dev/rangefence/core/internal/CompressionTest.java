package dev.rangefence.core.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.codec.ValueCodec;
import dev.rangefence.protocol.AnswerBatch;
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
  record OldChange(Key key, boolean present, Bytes value) {}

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
    Codec<Change> keeping = ValueCodec.keepingCompressed(CHANGE);

    assertThat(CHANGE.decode(keeping.encode(new Change(KEY, lookalike))).value())
        .isEqualTo(lookalike)
        .isNotEqualTo(PLAIN);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 255, 256, 20_000, 131_072, 131_073, Limits.MAX_VALUE_BYTES})
  void onlyWhatShrinksAndIsNotSmallIsCompressed(int length) {
    byte[] noise = new byte[length];
    new SplittableRandom(length).nextBytes(noise);
    Bytes zeros = Compression.compress(Bytes.wrap(new byte[length]));

    assertThat(Compression.stored(Compression.compress(Bytes.wrap(noise)))).isSameAs(noise);
    assertThat(Compression.isCompressed(zeros)).isEqualTo(length >= Compression.MIN_BYTES);
    assertThat(Arrays.equals(zeros.toByteArray(), new byte[length])).isTrue();
  }

  @Test
  void aCodecExpandsUnlessItIsToldThatItsReaderKnowsTheForm() {
    Change change = new Change(KEY, COMPRESSED);
    byte[] kept = ValueCodec.keepingCompressed(CHANGE).encode(change);

    assertThat(kept.length).isLessThan(100);
    assertThat(CHANGE.decode(kept)).isEqualTo(change);
    assertThat(CHANGE.encode(change))
        .isEqualTo(Codec.of(OldChange.class).encode(new OldChange(KEY, true, PLAIN)));
  }

  @Test
  void aReaderWithoutCompressionRejectsTheMark() {
    byte[] kept = ValueCodec.keepingCompressed(CHANGE).encode(new Change(KEY, COMPRESSED));

    assertThatThrownBy(() -> Codec.of(OldChange.class).decode(kept))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void anAnswerTravelsCompressedAndArrivesExpanded() {
    AnswerBatch sent = new AnswerBatch(1).found(0, false, 0, 7, COMPRESSED);
    byte[] kept = ValueCodec.keepingCompressed(AnswerBatch.CODEC).encode(sent);

    assertThat(kept.length).isLessThan(100);
    assertThat(Compression.stored((Bytes) AnswerBatch.CODEC.decode(kept).value(0)))
        .isEqualTo(PLAIN.toByteArray());
    assertThat(AnswerBatch.CODEC.encode(sent))
        .isEqualTo(AnswerBatch.CODEC.encode(new AnswerBatch(1).found(0, false, 0, 7, PLAIN)));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 10, Limits.MAX_VALUE_BYTES + 1})
  void aFormThatClaimsAnImpossibleLengthIsRejectedUnread(int claimed) {
    assertThatThrownBy(() -> claiming(claimed))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("expands to " + claimed);
  }

  @Test
  void aFormThatHoldsMoreOrLessThanItClaimsIsNotIntact() {
    assertThat(Compression.isIntact(claiming(TEXT.length()))).isTrue();
    assertThat(Compression.isIntact(claiming(TEXT.length() - 1))).isFalse();
    assertThat(Compression.isIntact(claiming(TEXT.length() + 1))).isFalse();
    assertThatThrownBy(() -> claiming(TEXT.length() + 1).toUtf8())
        .isInstanceOf(MalformedException.class);
  }

  private static Bytes claiming(int length) {
    byte[] form = Compression.stored(COMPRESSED).clone();
    ByteBuffer.wrap(form).putInt(length);
    return Compression.restore(Compression.header(COMPRESSED), form);
  }
}
