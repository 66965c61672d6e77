package dev.rangefence.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderProcessTest {
  private static final Address NO_PORT = Address.loopback(0);

  private static final RoleSpec PLAIN = new RoleSpec(1, Map.of(), List.of(), List.of());

  @TempDir private Path root;

  static void main() throws InterruptedException {
    System.out.println("running");
    Thread.sleep(Duration.ofMinutes(5));
  }

  @Test
  void aReusedPidIsNeverSignalled() throws IOException {
    FolderProcess bystander = new FolderProcess(root.resolve("cache-10"), NO_PORT);
    bystander.start("command", PLAIN, List.of(getClass().getName()), false);
    try {
      assertThat(
              Waiting.until(Duration.ofMinutes(1), () -> bystander.lastWords().equals("running")))
          .isTrue();
      Path stale = Files.createDirectory(root.resolve("cache-1"));
      Files.copy(root.resolve("cache-10/pid"), stale.resolve("pid"));

      FolderProcess.killAll(List.of(new FolderProcess(stale, NO_PORT)));
      assertThat(bystander.handle()).isPresent();

      FolderProcess.killAll(List.of(new FolderProcess(root.resolve("cache-10"), NO_PORT)));
      assertThat(Waiting.until(Duration.ofMinutes(1), () -> bystander.handle().isEmpty())).isTrue();
    } finally {
      FolderProcess.killAll(List.of(bystander));
    }
  }
}
