package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.net.Loops;
import dev.rangefence.verify.history.Recorder;
import dev.rangefence.verify.report.Footprints;
import dev.rangefence.verify.report.Footprints.Resource;
import dev.rangefence.verify.report.Footprints.Sample;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Measures each running node from outside, so that a leak cannot hide in a node's own counts. */
final class FootprintWatch implements AutoCloseable {
  private static final Logger LOG = System.getLogger(FootprintWatch.class.getName());
  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Pattern RESIDENT_KB = Pattern.compile("VmRSS:\\s*(\\d+)");

  private final Loops loops = new Loops("footprints", 1);
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
  private final Recorder recorder;

  FootprintWatch(LocalCluster cluster, Recorder recorder) {
    this.recorder = recorder;
    loops.next().every(PAUSE, () -> cluster.nodes().forEach(this::measure));
  }

  Footprints footprints() {
    return new Footprints(List.copyOf(samples));
  }

  private void measure(LocalNode node) {
    try {
      Path process = Path.of("/proc", Long.toString(node.pid().orElse(-1)));
      Matcher resident = RESIDENT_KB.matcher(Files.readString(process.resolve("status")));
      if (resident.find()) {
        Map<Resource, Long> amounts =
            Map.of(
                Resource.MEMORY_MB,
                Long.parseLong(resident.group(1)) >> 10,
                Resource.DISK_MB,
                bytesIn(node.dataFolder().toFile()) >> 20,
                Resource.THREADS,
                entriesIn(process.resolve("task")),
                Resource.OPEN_FILES,
                entriesIn(process.resolve("fd")));
        samples.add(new Sample(recorder.nanos(), node.role().label(), node.name(), amounts));
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.log(Level.DEBUG, node + " is down", e);
    }
  }

  /** Unlike a walk of paths, this takes a file that is deleted meanwhile for an empty one. */
  private static long bytesIn(File file) {
    File[] inside = file.listFiles();
    return inside == null
        ? file.length()
        : Arrays.stream(inside).mapToLong(FootprintWatch::bytesIn).sum();
  }

  private static long entriesIn(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.count();
    }
  }

  @Override
  public void close() {
    loops.close();
  }
}
