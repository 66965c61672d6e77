package dev.rangefence.bench;

import static dev.rangefence.bench.BenchCommand.require;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.bench.report.RunResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One generator's results, with whole histograms, so that several can be added up exactly. */
record SavedResults(int version, String title, Map<String, List<RunResult>> systems) {
  private static final int VERSION = 4;

  SavedResults(String title, Map<String, List<RunResult>> systems) {
    this(VERSION, title, systems);
  }

  static SavedResults read(Path file) {
    var json = new ObjectMapper();
    try {
      var tree = json.readTree(file.toFile());
      require(
          tree.path("version").asInt() == VERSION,
          file + " was not written by --out of this version");
      return json.treeToValue(tree, SavedResults.class);
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  void write(Path file) throws IOException {
    new ObjectMapper().writeValue(file.toFile(), this);
  }

  SavedResults plus(SavedResults other) {
    require(
        title.equals(other.title),
        "the files are of different benchmarks: '" + title + "' and '" + other.title + "'");
    Map<String, List<RunResult>> sums = new LinkedHashMap<>();
    systems.forEach((name, runs) -> {
      List<RunResult> others = other.systems.getOrDefault(name, List.of());
      require(others.size() == runs.size(), "the files hold different runs of " + name);
      sums.put(
          name,
          IntStream.range(0, runs.size()).mapToObj(i -> runs.get(i).plus(others.get(i))).toList());
    });
    return new SavedResults(title, sums);
  }
}
