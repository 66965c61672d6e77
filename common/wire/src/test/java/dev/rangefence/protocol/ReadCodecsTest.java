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
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.StringLength;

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
  void keptValuesOutliveTheirFrame(@ForAll byte[] first, @ForAll byte[] last) {
    AnswerBatch sent =
        new AnswerBatch(4)
            .found(0, false, 0, 1, Bytes.wrap(first))
            .declined(1, Refusal.UNAVAILABLE, "why")
            .absent(2, false, 0)
            .found(3, false, 0, 1, Bytes.wrap(last));
    AnswerBatch got = AnswerBatch.CODEC.decode(AnswerBatch.CODEC.encode(sent));

    got.keepValues();
    got.endLoans();

    assertThat(List.of(got.value(0), got.value(1), got.value(2), got.value(3)))
        .containsExactly(Bytes.wrap(first), Bytes.EMPTY, Bytes.EMPTY, Bytes.wrap(last));
    assertThat(got.cause(1)).isEqualTo("why");
  }

  @Property
  void aReadsTimeoutIsAnOptionalFieldThatOldServersSkip(
      @ForAll @IntRange(max = 60_000) int millis) {
    AskBatch asks = new AskBatch(1).add(Key.of("k"), 0, false);
    byte[] without = CODEC.encode(new Request.Read(7, false, asks));
    byte[] with = CODEC.encode(new Request.Read(7, false, false, false, asks, millis, 0));

    assertThat(with).startsWith(without).hasSize(without.length + 2 + with[without.length + 1]);
    assertThat(((Request.Read) CODEC.decode(with)).timeoutMillis()).isEqualTo(millis);
    assertThat(((Request.Read) CODEC.decode(without)).timeoutMillis())
        .isEqualTo(Request.Read.NO_TIMEOUT);
  }

  @Property
  void aWarrantyIsAnOptionalFieldOfAReadAndOfItsAnswers(@ForAll @IntRange(min = 1) int nanos) {
    AskBatch asks = new AskBatch(1).add(Key.of("k"), 0, false);
    AnswerBatch answers = new AnswerBatch(1).absent(0, false, 0, -5);
    byte[] read = CODEC.encode(new Request.Read(7, false, false, false, asks, 9, nanos));
    byte[] reply = CODEC.encode(new Reply.Answers(7, 0, true, Trace.NONE, answers, 3, nanos));

    assertThat(read).startsWith(CODEC.encode(new Request.Read(7, false, false, false, asks, 9, 0)));
    assertThat(reply)
        .startsWith(CODEC.encode(new Reply.Answers(7, 0, true, Trace.NONE, answers, 3, 0)));
    assertThat(((Request.Read) CODEC.decode(read)).warrantyNanos()).isEqualTo(nanos);
    assertThat(((Reply.Answers) CODEC.decode(reply)).warrantyNanos()).isEqualTo(nanos);
  }

  @Property
  void wordOfCrowdsIsAnOptionalFieldOfAReadAndOfItsAnswers(@ForAll int hash, @ForAll boolean said) {
    AskBatch asks = new AskBatch(2).add(Key.of("plain"), 0, false).add(Key.of("k"), 0, false);
    byte[] plain = CODEC.encode(new Request.Read(7, false, asks));
    byte[] read = CODEC.encode(new Request.Read(7, false, asks.markCrowded()));
    AnswerBatch answers = new AnswerBatch(1).absent(0, false, 0, -5);
    List<CrowdVerdict> crowds = List.of(new CrowdVerdict(hash, said), new CrowdVerdict(1, true));
    byte[] reply = CODEC.encode(new Reply.Answers(7, 0, true, Trace.NONE, answers, 3, 9, crowds));

    assertThat(read).startsWith(plain);
    AskBatch heard = ((Request.Read) CODEC.decode(read)).asks();
    assertThat(List.of(heard.isCrowded(0), heard.isCrowded(1))).containsExactly(false, true);
    assertThat(reply)
        .startsWith(CODEC.encode(new Reply.Answers(7, 0, true, Trace.NONE, answers, 3, 9)));
    assertThat(((Reply.Answers) CODEC.decode(reply)).crowds()).isEqualTo(crowds);
  }

  @Property
  void keysInAFrameGetThePositionsAndHashesOfKeys(
      @ForAll List<@Chars({'{', '}', 'a', 'b'}) @StringLength(max = 30) String> names) {
    List<Key> keys = names.stream().map(Key::of).toList();
    AskBatch sent = new AskBatch(0);
    keys.forEach(key -> sent.add(key, key.length() % 3, key.length() % 2 == 0));
    AskTable table = new AskTable();

    AskBatch.CODEC.decode(AskBatch.CODEC.encode(sent)).copyTo(table);

    assertThat(table.size()).isEqualTo(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      assertThat(table.copyKey(i)).isEqualTo(keys.get(i));
      assertThat(table.position(i)).isEqualTo(keys.get(i).position());
      assertThat(table.hash(i)).isEqualTo(keys.get(i).hashCode());
      assertThat(table.heldVersion(i)).isEqualTo(sent.heldVersion(i));
      assertThat(table.wantsLease(i)).isEqualTo(sent.wantsLease(i));
    }
  }

  @Example
  void aReadThatIsKeptOutlivesItsFrame() {
    byte[] frame = AskBatch.CODEC.encode(new AskBatch(1).add(Key.of("k"), 7, true).markRetried());
    AskBatch got = AskBatch.CODEC.decode(frame);

    got.keep();
    Arrays.fill(frame, (byte) 0);

    assertThat(got.keys()).containsExactly(Key.of("k"));
    assertThat(got.isRetried(0)).isTrue();
  }

  @Property
  void everyKindOfAnswerArrivesAsItWasSentAndItsAgeNeverGrows(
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
            .declined(index, why, "a cause")
            .large(index, Limits.MAX_VALUE_BYTES);

    AnswerBatch got =
        ((Reply.Answers)
                CODEC.decode(CODEC.encode(new Reply.Answers(7, 1000, true, Trace.NONE, sent))))
            .answers();

    assertThat(IntStream.range(0, got.size()).mapToObj(got::kind))
        .containsExactly(Kind.UNCHANGED, Kind.FOUND, Kind.ABSENT, Kind.DECLINED, Kind.DECLINED);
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
    assertThat(IntStream.range(0, got.size()).map(got::largeLength))
        .containsExactly(0, 0, 0, 0, Limits.MAX_VALUE_BYTES);
  }

  @Example
  void optionalFieldsOfALaterReleaseAreSkippedUnlessTheyAreCutShort() {
    CacheMessage pong = new Reply.Pong(7, 1000, new ServerTime(1, 2), 0);
    byte[] known = CODEC.encode(pong);

    assertThat(CODEC.decode(Unpooled.wrappedBuffer(known, new byte[] {3, 2, 9, 9, 4, 0})))
        .isEqualTo(pong);
    assertThatThrownBy(() -> CODEC.decode(Unpooled.wrappedBuffer(known, new byte[] {3, 2, 9})))
        .isInstanceOf(MalformedException.class);
  }

  @Example
  void aRequestOfALaterReleaseIsReadAsUnsupported() {
    assertThat(CODEC.decode(new byte[] {63, 1, 2, 3})).isEqualTo(new Request.Unsupported());
  }
}
