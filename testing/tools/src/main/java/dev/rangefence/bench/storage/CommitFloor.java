package dev.rangefence.bench.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The least that a write to three disks costs on this machine: {@code commit.c}, which has the same
 * messages and syncs as storage, and nothing else. It is built here, for this machine's processor.
 */
final class CommitFloor {
  private static final String SOURCE = "commit.c";

  private final Path folder;

  /**
   * @param folder on the disk to measure. The program and its logs go there
   * @throws IOException if there is no C compiler
   */
  CommitFloor(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
    try (InputStream source = requireNonNull(CommitFloor.class.getResourceAsStream(SOURCE))) {
      Files.write(folder.resolve(SOURCE), source.readAllBytes());
    }
    run("cc", "-O2", "-march=native", "-o", "commit", SOURCE, "-lm");
  }

  /** A write counts once all three disks have it, as storage's does (G11). */
  WriteCost measure(int writesPerSecond, int valueBytes, Duration length) throws IOException {
    JsonNode result =
        new ObjectMapper()
            .readTree(
                run(
                    folder.resolve("commit").toAbsolutePath().toString(),
                    "--acks=3",
                    "--rate=" + writesPerSecond,
                    "--size=" + valueBytes,
                    "--seconds=" + length.toSeconds()));
    return new WriteCost(
        result.required("cpu_us").asDouble() / 1000,
        result.required("p50_ms").asDouble(),
        result.required("p99_ms").asDouble(),
        result.required("disk_kb").asDouble());
  }

  private String run(String... command) throws IOException {
    Process process =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(output.strip());
    }
    return output;
  }
}
