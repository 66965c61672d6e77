package dev.rangefence.bench.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Measurement;
import dev.rangefence.bench.load.Tally;
import dev.rangefence.cluster.ClusterException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.file.PathUtils;

/** The bare program in {@code floor.c}, built for this machine. */
public final class Floor implements AutoCloseable {
  private final Path folder;
  private final Path program;

  private final OpenSsl openSsl;

  /** Throws {@link ClusterException} if it cannot be built. */
  public Floor(OpenSsl openSsl) throws IOException {
    this.openSsl = openSsl;
    if (!Peers.onPath("cc")) {
      throw new ClusterException("the floor is a C program, and needs cc on the PATH");
    }
    folder = Files.createTempDirectory("rangefence-floor-");
    program = folder.resolve("floor");
    Path source = folder.resolve("floor.c");
    Files.write(source, IOUtils.resourceToByteArray("/dev/rangefence/bench/deploy/floor.c"));
    List<Object> command = new ArrayList<>(List.of("cc", "-O2", source, "-o", program));
    command.addAll(openSsl.compilerOptions());
    command.addAll(List.of("-lcrypto", "-lm"));
    try {
      run(command);
    } catch (ClusterException e) {
      close();
      throw new ClusterException(
          "cannot build the floor; --openssl names another OpenSSL\n" + e.getMessage(), e);
    }
  }

  /** Sends as many keys, and as many bytes of values, for each query as {@code model} did. */
  public Measurement imitate(Tally model, int links, double rate, double seconds, Cores cores)
      throws IOException {
    long reads = model.get(Count.READS);
    long travelled = Math.max(1, reads - model.get(Count.READS_LOCAL));
    double foundShare = 1 - (double) model.get(Count.READS_NOT_FOUND) / reads;
    double values = Math.max(1, foundShare * (travelled - model.get(Count.READS_REVALIDATED)));
    double meanBytes = model.get(Count.READ_BYTES) / (foundShare * reads);
    List<String> lines =
        run(
            List.of(
                program,
                links,
                rate,
                seconds,
                (double) travelled / reads,
                values / travelled,
                meanBytes,
                first(cores.clients()),
                first(cores.servers())));
    long[] totals =
        Arrays.stream(lines.getFirst().split(" ", -1)).mapToLong(Long::parseLong).toArray();
    Tally tally = new Tally();
    tally.add(Count.CLIENT_CPU_NANOS, totals[0]);
    tally.add(Count.CACHE_CPU_NANOS, totals[1]);
    tally.add(Count.CLIENT_WAKE_UPS, totals[2]);
    tally.add(Count.READS, totals[3]);
    tally.add(Count.READS_LOCAL, totals[3] - totals[4]);
    tally.add(Count.CLIENT_PACKETS_SENT, totals[4]);
    tally.add(Count.CLIENT_WIRE_BYTES, totals[5]);
    lines.stream().skip(1).forEach(micros -> tally.queries.record(1000 * Long.parseLong(micros)));
    return new Measurement(rate, seconds, true, tally);
  }

  private static int first(List<Integer> cores) {
    return Stream.concat(cores.stream(), Stream.of(-1)).findFirst().orElseThrow();
  }

  private List<String> run(List<Object> words) throws IOException {
    Process process =
        new ProcessBuilder(
                Stream.concat(openSsl.prefix().stream(), words.stream().map(Object::toString))
                    .toList())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new ClusterException(output.strip());
    }
    return output.lines().toList();
  }

  @Override
  public void close() throws IOException {
    PathUtils.deleteDirectory(folder);
  }
}
