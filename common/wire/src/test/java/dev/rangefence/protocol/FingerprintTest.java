package dev.rangefence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FingerprintTest {
  private static final Key KEY = Key.of("{t}k");
  private static final Fingerprint ONE = Fingerprint.EMPTY.plus(KEY, new Version(1));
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
  void aWriteCarriesItsDigestsAfterAllThatAnOlderServerReads() {
    Request.Write write = checking(ONE);
    byte[] sent = Request.Write.CODEC.encode(write);

    assertThat(Request.Write.CODEC.decode(sent)).isEqualTo(write);
    assertThat(sent).startsWith(Request.Write.CODEC.encode(checking(withoutDigest(ONE))));
  }

  @Test
  void aCheckWithOnlyTheSumIsRefused() {
    byte[] sent = CacheMessage.CODEC.encode(checking(withoutDigest(ONE)));

    assertThat(CacheMessage.CODEC.decode(sent)).isEqualTo(new Request.Unsupported());
  }

  private static Fingerprint withoutDigest(Fingerprint print) {
    return new Fingerprint(print.keys(), print.hash(), null);
  }

  private static Request.Write checking(Fingerprint print) {
    List<Transaction.PrefixCheck> checks =
        Stream.of(Fingerprint.EMPTY, print)
            .map(expected -> new Transaction.PrefixCheck(new Prefix(KEY), expected))
            .toList();
    return new Request.Write(
        1, new Transaction(List.of(), checks, List.of(), false), new ServerTime(1, 1), true);
  }
}
