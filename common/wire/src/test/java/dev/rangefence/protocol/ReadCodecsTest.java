package dev.rangefence.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.protocol.AnswerBatch.Kind;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

final class ReadCodecsTest {
  private static final Codec<CacheMessage> CODEC = CacheMessage.PROTOCOL.codec();

  @Property
  void aReadArrivesAsItWasSent(
      @ForAll byte[] key, @ForAll @LongRange long held, @ForAll boolean lease) {
    Key longest = Key.wrap(new byte[Limits.MAX_KEY_BYTES]);
    AskBatch sent = new AskBatch(0).add(Key.wrap(key), held, lease).add(longest, 0, !lease);

    AskBatch got =
        ((Request.Read) CODEC.decode(CODEC.encode(new Request.Read(7, false, sent)))).asks();

    assertThat(got.keys()).containsExactly(Key.wrap(key), longest);
    assertThat(List.of(got.heldVersion(0), got.heldVersion(1))).containsExactly(held, 0L);
    assertThat(List.of(got.wantsLease(0), got.wantsLease(1))).containsExactly(lease, !lease);
  }

  @Property
  void soDoesEveryKindOfAnswerAndItsAgeNeverGrows(
      @ForAll @IntRange(max = Limits.MAX_KEYS_PER_READ - 1) int index,
      @ForAll boolean leased,
      @ForAll @LongRange long ageNanos,
      @ForAll @LongRange(min = 1) long version,
      @ForAll byte[] value,
      @ForAll Refusal why) {
    AnswerBatch sent =
        new AnswerBatch(0)
            .unchanged(index, leased, ageNanos)
            .found(index, leased, ageNanos, version, Bytes.wrap(value))
            .absent(index, leased, ageNanos)
            .declined(index, why, "a cause");

    AnswerBatch got =
        ((Reply.Answers)
                CODEC.decode(CODEC.encode(new Reply.Answers(7, 1000, true, Trace.NONE, sent))))
            .answers();

    assertThat(IntStream.range(0, got.size()).mapToObj(got::kind))
        .containsExactly(Kind.UNCHANGED, Kind.FOUND, Kind.ABSENT, Kind.DECLINED);
    for (int row = 0; row < 3; row++) {
      assertThat(got.index(row)).isEqualTo(index);
      assertThat(got.leased(row)).isEqualTo(leased);
      assertThat(got.ageNanos(row))
          .isBetween(Math.min(ageNanos - 999, Duration.ofMinutes(30).toNanos()), ageNanos);
    }
    assertThat(got.version(1)).isEqualTo(version);
    assertThat(((LentBytes) got.value(1)).copy()).isEqualTo(Bytes.wrap(value));
    assertThat(got.index(3)).isEqualTo(index);
    assertThat(got.refusal(3)).isEqualTo(why);
    assertThat(got.cause(3)).isEqualTo("a cause");
  }

  @Example
  void optionalFieldsOfALaterReleaseAreSkippedUnlessTheyAreCutShort() {
    CacheMessage pong = new Reply.Pong(7, 1000);
    byte[] known = CODEC.encode(pong);

    assertThat(CODEC.decode(Unpooled.wrappedBuffer(known, new byte[] {1, 2, 9, 9, 2, 0})))
        .isEqualTo(pong);
    assertThatThrownBy(() -> CODEC.decode(Unpooled.wrappedBuffer(known, new byte[] {1, 2, 9})))
        .isInstanceOf(MalformedException.class);
  }

  @Example
  void aRequestOfALaterReleaseIsReadAsUnsupported() {
    assertThat(CODEC.decode(new byte[] {63, 1, 2, 3})).isEqualTo(new Request.Unsupported());
  }
}
