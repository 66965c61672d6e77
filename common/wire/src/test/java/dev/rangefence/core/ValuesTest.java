package dev.rangefence.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.core.internal.Limits;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValuesTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @Test
  void positionsAreXxh3AndSoNeverChange() {
    assertThat(Key.of("").position()).isEqualTo(0x2d06800538d394c2L);
    assertThat(Key.of("abc").position()).isEqualTo(0x78af5f94892f3950L);
  }

  @ParameterizedTest
  @CsvSource({"{user}:grants,user", "a{b}{c},b", "a{{b}}c,{b", "}{x},x"})
  void aTagDecidesThePosition(String key, String tag) {
    assertThat(Key.of(key).position()).isEqualTo(Key.of(tag).position());
  }

  @ParameterizedTest
  @CsvSource({"a{}{b},c{}{b}", "a{b,c{b", "ab},cb}"})
  void anEmptyOrOpenTagDoesNotDecideThePosition(String one, String other) {
    assertThat(Key.of(one).position()).isNotEqualTo(Key.of(other).position());
  }

  @Test
  void aKeyPastTheLimitIsRefused() {
    assertThat(Key.wrap(new byte[Limits.MAX_KEY_BYTES]).length()).isEqualTo(4096);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Key.wrap(new byte[Limits.MAX_KEY_BYTES + 1]))
        .withMessageContaining("the limit is 4096");
  }

  @Test
  void aKeyCannotForgeALogLine() {
    assertThat(Key.of("a\nb")).hasToString("a\\x0ab");
  }

  @Test
  void aLaterTokenOutranksEverySequence() {
    Version last = Version.of(new Token(7), Version.MAX_SEQUENCE);
    assertThat(Version.of(new Token(8), 0)).isGreaterThan(last);
    assertThat(last.token()).isEqualTo(new Token(7));
    assertThat(last.sequence()).isEqualTo(Version.MAX_SEQUENCE);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1023, -1023, Long.MIN_VALUE, Long.MAX_VALUE})
  void aVersionIsWholeAfterAJsonLibraryHasCarriedIt(long encoded) throws IOException {
    String json = JSON.writeValueAsString(Version.decode(encoded));

    assertThat(JSON.readTree(json).path("value").asLong(-1)).isEqualTo(Math.max(0, encoded));
    assertThat(JSON.readValue(json, Version.class).encode()).isEqualTo(encoded);
  }

  @Test
  void aVersionThatAJsonLibraryWroteForAnEarlierReleaseIsWhole() throws IOException {
    assertThat(JSON.readValue("{\"value\":1023,\"absent\":false}", Version.class).encode())
        .isEqualTo(1023);
  }

  @ParameterizedTest
  @CsvSource({"-1,0", "0,1", "1,-1"})
  void partsThatMakeNoVersionAreRefused(long value, long absence) {
    assertThatIllegalArgumentException().isThrownBy(() -> new Version(value, absence));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cache-1:7000",
        "127.0.0.1:1",
        "[::1]:65535",
        "shop_cache_1:7200",
        "cache.7f3a9c:1",
        "cache-0.cache.svc.:1"
      })
  void anAddressReadsBackAsWritten(String text) {
    assertThat(Address.parse(text)).hasToString(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "host", "host:", ":80", "host:99999", "host:80/path", "a b:1"})
  void aMistypedAddressIsRefused(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Address.parse(text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\ud800", "\ud800a", "a\udc00", "\udc00\ud800", "\ud83d\ude00\ud83d"})
  void halfASurrogatePairIsRefusedAndNotTurnedIntoAnotherKey(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Key.of(text));
    assertThatIllegalArgumentException().isThrownBy(() -> Bytes.utf8(text));
  }

  @Test
  void aWholeSurrogatePairIsKept() {
    assertThat(Key.of("?\ud83d\ude00?").toUtf8()).isEqualTo("?\ud83d\ude00?");
  }
}
