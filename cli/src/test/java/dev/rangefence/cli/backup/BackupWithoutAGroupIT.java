package dev.rangefence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.acceptance.Cli;
import dev.rangefence.core.Interval;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupWithoutAGroupIT {
  @Test
  void itNeverPassesForWhole(@TempDir Path path) throws IOException {
    BackupFolder folder = new BackupFolder(path);
    new Draft(folder, "cluster").finish("", List.of());
    new Draft(folder, "cluster").finish("", List.of(Interval.ALL.divide(4).getFirst()));

    Cli cli = Cli.rangefence();
    cli.run("restore", path, "--check").fails(1, "lacks 25.0% of all keys", "--number 1");
    assertThat(cli.ok("restore", path, "--check", "--without-missing").out())
        .contains("WITHOUT 25");
    assertThat(path.resolve("000001/manifest.json")).content().startsWith("{\"format\":1,");
    assertThat(path.resolve("000002/manifest.json")).content().startsWith("{\"format\":2,");
  }
}
