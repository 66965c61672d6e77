package dev.rangefence.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.UnknownCaseException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class FingerprintTest {
  private static final Codec<Fingerprint> CODEC = Codec.of(Fingerprint.class);
  private static final HexFormat HEX = HexFormat.of();

  @Test
  void keysThatWereChosenToCancelOutAChangeOfVersionStillDiffer() {
    String stem = "7b73686f707d2f7461626c652f6b6579dfd46de9839097db";
    List<Fingerprint> prints =
        List.of("d6698de49e68e4dd", "72ea909b0d0554b7").stream()
            .map(end -> Key.copyOf(HEX.parseHex(stem + end)))
            .flatMap(key ->
                LongStream.rangeClosed(1, 32)
                    .mapToObj(version -> Fingerprint.EMPTY.plus(key, new Version(version))))
            .toList();

    assertThat(prints).doesNotHaveDuplicates();
  }

  @Test
  void itCrossesTheWire() {
    Fingerprint one = Fingerprint.EMPTY.plus(Key.of("k"), new Version(1));

    assertThat(CODEC.decode(CODEC.encode(one))).isEqualTo(one);
    assertThat(CODEC.decode(new byte[12])).isEqualTo(Fingerprint.EMPTY);
  }

  @Test
  void aSumOfHashesIsRefusedAsAnUnknownRequestIs() {
    assertThatThrownBy(() -> CODEC.decode(HEX.parseHex("000000011122334455667788")))
        .isInstanceOf(UnknownCaseException.class);
  }
}
