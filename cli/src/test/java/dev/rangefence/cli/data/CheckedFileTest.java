package dev.rangefence.cli.data;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckedFileTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4, 9})
  void aFileThatChangesGivesNoKeyThatItDidNotHave(int changed, @TempDir Path folder)
      throws IOException {
    String lines =
        IntStream.range(0, 10)
            .mapToObj(
                i -> "{\"key\": \"<%d>\", \"value\": \"%s\"}%n".formatted(i, "v".repeat(1 << 20)))
            .collect(joining());
    Path path = Files.writeString(folder.resolve("keys"), lines);
    CheckedFile file =
        new CheckedFile(new ImportFile("keys", () -> Files.newInputStream(path), false));
    List<String> given = new ArrayList<>();
    file.giveTo((key, _) -> given.add(key.toUtf8()));
    assertThat(given).hasSize(10);

    Files.writeString(path, lines.replace("<" + changed + ">", "stranger"));
    assertThatThrownBy(() -> file.giveTo((key, _) -> given.add(key.toUtf8())))
        .hasMessageContaining("changed");
    assertThat(given).doesNotContain("stranger");

    Files.write(path, lines.lines().limit(changed).toList());
    assertThatThrownBy(() -> file.giveTo((_, _) -> {})).hasMessageContaining("changed");
  }
}
