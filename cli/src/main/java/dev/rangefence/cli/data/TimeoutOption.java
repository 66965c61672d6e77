package dev.rangefence.cli.data;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The time limit of a command that makes one call. */
final class TimeoutOption {
  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "10s",
      description = "How long to wait for the answer (default: ${DEFAULT-VALUE}).")
  Duration duration;
}
