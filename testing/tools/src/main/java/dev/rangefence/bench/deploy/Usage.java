package dev.rangefence.bench.deploy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.stream.Stream;

/** What the operating system says that processes have used. */
public final class Usage {
  private Usage() {}

  /** User and kernel time of these processes and of their living descendants. */
  public static long cpuNanos(Collection<Long> pids) {
    return pids.stream()
        .flatMap(pid -> ProcessHandle.of(pid).stream())
        .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
        .mapToLong(process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
        .sum();
  }

  static long peakResidentBytes(Collection<Long> pids) {
    return pids.stream()
        .flatMap(pid -> status(pid, "VmHWM").stream())
        .mapToLong(kibibytes -> Long.parseLong(kibibytes.replace(" kB", "")) * 1024)
        .max()
        .orElse(0);
  }

  /** A field of Linux's status file; empty elsewhere, and once the process has gone. */
  static Optional<String> status(long pid, String field) {
    return field(pid, "status", field);
  }

  /** Like {@link #status}, for any such file of the process. */
  public static Optional<String> field(long pid, String file, String field) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), file)).stream()
          .filter(line -> line.startsWith(field + ":"))
          .map(line -> line.substring(field.length() + 1).strip())
          .findFirst();
    } catch (IOException noSuchProcess) {
      return Optional.empty();
    }
  }
}
