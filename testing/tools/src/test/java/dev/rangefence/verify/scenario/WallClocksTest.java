package dev.rangefence.verify.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.JavaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class WallClocksTest {
  private Process child;
  private WallClocks.Dial dial;

  /** Waits a little by each clock for each line, and prints the time. */
  static final class Watch {
    static void main() {
      while (IO.readln() != null) {
        LockSupport.parkNanos(1_000_000);
        LockSupport.parkUntil(System.currentTimeMillis() + 1);
        IO.println(System.currentTimeMillis());
      }
    }
  }

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    ProcessBuilder java = JavaCommand.of("command", List.of(Watch.class.getName()));
    java.command().addAll(0, WallClocks.commandPrefix(folder));
    child = java.directory(folder.toFile()).start();
    dial = WallClocks.Dial.in(folder);
  }

  @AfterEach
  void stop() {
    child.destroyForcibly();
  }

  @Test
  void aProcessReadsAndWaitsByItsSteppedClock() throws IOException {
    for (long millis : new long[] {0, 3_600_700, -7_200_900, 3_600_200}) {
      long offset = dial.step(Duration.ofMillis(millis));
      long before = System.currentTimeMillis();
      child.outputWriter(UTF_8).append('\n').flush();
      long seen = Long.parseLong(child.inputReader(UTF_8).readLine());

      assertThat(seen - offset).isBetween(before, System.currentTimeMillis());
      assertThat(dial.lastOffsetRead()).isEqualTo(offset);
    }
  }
}
