package dev.rangefence.node;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigFileTest {
  @TempDir private Path folder;

  private Map<String, ConfigFile.Setting> read(String text) throws IOException {
    return ConfigFile.read(Files.writeString(folder.resolve("conf"), text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lease-term = 4s\n",
        "\uFEFFlease-term=4s\r\n",
        "\r# a comment\r  LEASE_TERM\t=  4s  \r\r",
        "--lease-term=4s",
        "lease-term = 4s  # was 6s",
        "lease-term = \"4s\" # not \"6s\"",
        "lease-term: '4s'",
        "\u00a0lease-term\u00a0=\u00a0\"4s\"\u00a0"
      })
  void theWaysPeopleWriteASettingMeanTheSame(String text) throws IOException {
    assertThat(read(text))
        .hasSize(1)
        .extractingByKey("lease-term")
        .returns("4s", ConfigFile.Setting::value);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " spaced ", "\"quoted\"", "C:\\new #1", "jdbc:x://h/d?a=b&c=é"})
  void whatIsWrittenIsReadBack(String value) throws IOException {
    ConfigFile.write(folder.resolve("conf"), Map.of("name", value));
    assertThat(ConfigFile.read(folder.resolve("conf")).get("name").value()).isEqualTo(value);
  }

  @Test
  void aCommentIsNeverTheValue() throws IOException {
    assertThat(read("data =   # comment").get("data").value()).isEmpty();
    assertThat(read("data =#1").get("data").value()).isEqualTo("#1");
  }

  @Test
  void mistakesAreNamedWithoutQuotingTheLine() throws IOException {
    assertThatThrownBy(() -> read("a = 1\n\nA = 2")).hasMessageContainingAll("line 3", "line 1");
    assertThatThrownBy(() -> read("a = 1\nhunter2"))
        .hasMessageContaining("line 2")
        .hasMessageNotContaining("hunter2");
    Path wide = Files.writeString(folder.resolve("wide"), "a = 1", UTF_16);
    assertThatThrownBy(() -> ConfigFile.read(wide)).hasMessageContaining("UTF-8");
  }
}
