package dev.rangefence.bench.deploy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How many interrupts each core has taken from devices, such as the disk. */
final class Interrupts {
  private Interrupts() {}

  /** Empty where Linux does not say. */
  static Map<Integer, Long> byCore() {
    try {
      return parse(Files.readAllLines(Path.of("/proc/interrupts")));
    } catch (IOException notLinux) {
      return Map.of();
    }
  }

  /** The first line names the cores. A device's line begins with a number, a timer's does not. */
  static Map<Integer, Long> parse(List<String> lines) {
    Map<Integer, Long> counts = new HashMap<>();
    String[] cores = lines.isEmpty() ? new String[0] : words(lines.getFirst());
    for (String line : lines) {
      String[] words = words(line);
      if (words[0].matches("\\d+:") && words.length > cores.length) {
        for (int i = 0; i < cores.length; i++) {
          int core = Integer.parseInt(cores[i].replace("CPU", ""));
          counts.merge(core, Long.parseLong(words[i + 1]), Long::sum);
        }
      }
    }
    return counts;
  }

  private static String[] words(String line) {
    return line.strip().split("\\s+", -1);
  }
}
