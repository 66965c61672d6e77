package dev.rangefence.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
  sealed interface Message {}

  @Tag(1)
  record Put(Key key, Version version, @Nullable Bytes value) implements Message {}

  @Tag(200)
  record Batch(String note, Role role, @AtMost(3) List<Interval> parts) implements Message {}

  record Tree(List<Tree> children) {}

  private static final Codec<Message> MESSAGES = Codec.of(Message.class);

  @Test
  void theFormatIsTheDocumentedOne() {
    Message put = new Put(Key.of("k"), new Version(2), Bytes.utf8("v"));
    assertThat(HexFormat.of().formatHex(MESSAGES.encode(put)))
        .isEqualTo("01" + "016b" + "0000000000000002" + "01" + "0176");
  }

  @Property
  void whatIsWrittenIsRead(@ForAll("messages") Message message) {
    assertThat(MESSAGES.decode(MESSAGES.encode(message))).isEqualTo(message);
  }

  @Property
  void aMessageThatIsCutShortOrPaddedIsMalformed(
      @ForAll("messages") Message message, @ForAll int dice) {
    byte[] whole = MESSAGES.encode(message);
    for (int length : new int[] {Math.floorMod(dice, whole.length), whole.length + 1}) {
      assertThatThrownBy(() -> MESSAGES.decode(Arrays.copyOf(whole, length)))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Property(tries = 5000)
  void aGarbledMessageIsMalformedOrAnotherValidOne(
      @ForAll("messages") Message message, @ForAll int at, @ForAll byte garbage) {
    byte[] bytes = MESSAGES.encode(message);
    bytes[Math.floorMod(at, bytes.length)] = garbage;
    try {
      Message read = MESSAGES.decode(bytes);
      assertThat(MESSAGES.decode(MESSAGES.encode(read))).isEqualTo(read);
    } catch (MalformedException e) {
      assertThat(e).message().isNotBlank();
    }
  }

  @Test
  void aClaimedLengthAllocatesNothing() {
    assertThatThrownBy(() -> MESSAGES.decode(HexFormat.of().parseHex("c8ffffffff07")))
        .hasMessageContaining("runs past the end");
  }

  @Test
  void aListPastItsBoundIsRefused() {
    Message batch =
        new Batch("", Role.CACHE, List.of(Interval.ALL, Interval.ALL, Interval.ALL, Interval.ALL));
    assertThatThrownBy(() -> MESSAGES.decode(MESSAGES.encode(batch)))
        .hasMessageContaining("past the limit of 3");
  }

  @Test
  void aTypeThatContainsItselfHasNoCodec() {
    assertThatThrownBy(() -> Codec.of(Tree.class)).hasMessageContaining("contains itself");
  }

  @Provide
  Arbitrary<Message> messages() {
    Arbitrary<byte[]> bytes = Arbitraries.bytes().array(byte[].class).ofMaxSize(300);
    return Arbitraries.oneOf(
        Combinators.combine(
                bytes.map(Key::wrap),
                Arbitraries.longs().greaterOrEqual(0).map(Version::new),
                bytes.map(Bytes::wrap).injectNull(0.3))
            .as(Put::new),
        Combinators.combine(
                Arbitraries.strings().ofMaxLength(50),
                Arbitraries.of(Role.class),
                Arbitraries.longs().map(Interval::at).list().ofMaxSize(3))
            .as(Batch::new));
  }
}
