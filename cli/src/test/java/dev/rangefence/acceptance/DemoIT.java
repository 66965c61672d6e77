package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.Waiting;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @TempDir private Path scratch;

  private Cli cli() {
    return Cli.rangefence().with("RANGEFENCE_JAVA_OPTS", "-Djava.io.tmpdir=" + scratch);
  }

  @Test
  void theDemoTellsItsStoryAndCleansUp() {
    assertThat(cli().ok("demo").out())
        .containsSubsequence(
            "Hits", "A move", "revocation", "next read: deny", "is refused", "next read: deny");
    assertThat(scratch).isEmptyDirectory();
    assertThat(processes()).isEmpty();
  }

  @Test
  void theDemoOfAFrontedTableDoesToo() {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    assertThat(Cli.rangefence().ok("demo", "--front").out())
        .containsSubsequence(
            "front add", "needed no message", "update grants", "next read", "none");
  }

  @Test
  void aDemoThatIsKilledLeavesNothingEither() throws IOException {
    Process demo = cli().builder("demo").redirectErrorStream(true).start();
    try (BufferedReader out = demo.inputReader()) {
      assertThat(out.lines().anyMatch(line -> line.contains("Hits"))).isTrue();
      assertThat(processes()).hasSizeGreaterThanOrEqualTo(10);
    } finally {
      demo.destroyForcibly();
    }
    File folder = scratch.toFile();
    Waiting.until(Duration.ofMinutes(1), () -> processes().isEmpty() && folder.list().length == 0);
    assertThat(processes()).isEmpty();
    assertThat(scratch).isEmptyDirectory();
  }

  private List<ProcessHandle> processes() {
    return ProcessHandle.allProcesses()
        .filter(p -> p.info().commandLine().orElse("").contains("rangefence.folder=" + scratch))
        .toList();
  }
}
