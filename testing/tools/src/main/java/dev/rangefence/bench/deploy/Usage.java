package dev.rangefence.bench.deploy;

import dev.rangefence.bench.load.Count;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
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

  /** The running totals of this machine's time and of its stolen time. Empty but on Linux. */
  public static Map<Count, Long> machineTicks() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      // Steal is the eighth. The guests' times that follow are part of the first two.
      long[] ticks =
          Arrays.stream(lines.findFirst().orElseThrow().split(" +", -1))
              .skip(1)
              .limit(8)
              .mapToLong(Long::parseLong)
              .toArray();
      return Map.of(Count.MACHINE_TICKS, Arrays.stream(ticks).sum(), Count.STOLEN_TICKS, ticks[7]);
    } catch (IOException notLinux) {
      return Map.of();
    }
  }

  /** The ids of a process's threads whose names match. */
  static List<Long> threads(long pid, Pattern name) throws IOException {
    try (Stream<Path> all = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
      return all.map(thread -> Long.parseLong(thread.toFile().getName()))
          .filter(thread -> status(thread, "Name").filter(name.asMatchPredicate()).isPresent())
          .toList();
    }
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
