package dev.rangefence.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class EncodedListTest {
  private static final AtomicInteger ENCODINGS = new AtomicInteger();

  public record Counted(int value) {
    public static final Codec<Counted> CODEC =
        Codec.of(
            (counted, out) -> {
              ENCODINGS.incrementAndGet();
              out.writeInt(counted.value);
            },
            in -> new Counted(in.readInt()));
  }

  public record Message(List<Counted> list, long after) {}

  @Test
  void itIsSentAsAnyListIsButEncodedOnlyOnce() {
    Codec<Message> codec = Codec.of(Message.class);
    List<Counted> plain = List.of(new Counted(1), new Counted(2));
    byte[] expected = codec.encode(new Message(plain, 7));
    Message message = new Message(new EncodedList<>(Counted.class, plain), 7);
    int before = ENCODINGS.get();

    assertThat(codec.encode(message)).isEqualTo(expected);
    assertThat(codec.decode(expected)).isEqualTo(message);
    assertThat(ENCODINGS).hasValue(before);
  }
}
