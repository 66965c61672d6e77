package dev.rangefence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.internal.Limits;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

final class ReadCodecsTest {
  private static final Codec<CacheMessage> CODEC = CacheMessage.PROTOCOL.codec();

  @Property
  void aReadArrivesAsItWasSent(
      @ForAll byte[] key, @ForAll @LongRange long held, @ForAll boolean lease) {
    CacheMessage read =
        new Request.Read(
            7, false, List.of(new Request.Ask(Key.wrap(key), new Version(held), lease)));

    assertThat(CODEC.decode(CODEC.encode(read))).isEqualTo(read);
  }

  @Property
  void soDoesEveryKindOfAnswer(
      @ForAll @IntRange(max = Limits.MAX_KEYS_PER_READ - 1) int index,
      @ForAll boolean leased,
      @ForAll @LongRange long version,
      @ForAll byte[] value,
      @ForAll Refusal why) {
    CacheMessage answers =
        new Reply.Answers(
            7,
            1000,
            List.of(
                new Answer.Found(index, leased, new Version(version), Bytes.wrap(value)),
                new Answer.Unchanged(index, leased),
                new Answer.Absent(index, leased),
                new Answer.Declined(index, why)));

    assertThat(CODEC.decode(CODEC.encode(answers)))
        .usingRecursiveComparison()
        .withEqualsForFields(
            (LentBytes lent, Bytes sent) -> lent.copy().equals(sent), "answers.value")
        .isEqualTo(answers);
  }
}
