package dev.rangefence.bench.deploy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.bench.driver.GeneratorMain;
import dev.rangefence.bench.driver.GeneratorMain.Setup;
import dev.rangefence.bench.driver.Library;
import dev.rangefence.bench.load.Measurement;
import dev.rangefence.bench.load.Step;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.JavaCommand;
import dev.rangefence.cluster.Waiting;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The handle on a {@link GeneratorMain} process. */
public final class GeneratorProcess implements AutoCloseable {
  private static final Duration EXIT_LIMIT = Duration.ofSeconds(3);

  private static final long BASE_HEAP_BYTES = 1536L << 20;

  private final ObjectMapper json = new ObjectMapper();
  private final Process process;
  private final BufferedWriter orders;

  public GeneratorProcess(Setup setup, Cores cores, List<String> jvmOptions) throws IOException {
    // A heap that grows faults its pages in while queries wait, which stalled every system alike.
    Library library = setup.endpoint().library();
    long heapBytes = BASE_HEAP_BYTES + 3 * setup.copyBytes() * setup.traffic().clients();
    List<String> words =
        new ArrayList<>(
            List.of(
                "-Xms" + heapBytes, "-Xmx" + heapBytes, "-XX:+AlwaysPreTouch", "-XX:-ZProactive"));
    // Every client is quicker with huge pages, which ZGC cannot have everywhere. Peers' clients
    // hold
    // little for long, and do best with the parallel collector. Copies would make that one pause.
    if (library != Library.LINKED) {
      String collector = library == Library.RANGEFENCE ? "-XX:+UseG1GC" : "-XX:+UseParallelGC";
      words.addAll(List.of("-XX:-UseZGC", collector, "-XX:+UseTransparentHugePages"));
    }
    if (library == Library.RANGEFENCE) {
      // By default G1 would move each new large copy fifteen times, with all threads stopped.
      words.add("-XX:MaxTenuringThreshold=1");
    }
    words.addAll(jvmOptions);
    words.add(GeneratorMain.class.getName());
    ProcessBuilder builder = JavaCommand.of("tool", words).redirectError(Redirect.INHERIT);
    List<Integer> pinned = library == Library.LINKED ? cores.clientsAndServers() : cores.clients();
    builder.command().addAll(0, Cores.pinTo(pinned));
    process = builder.start();
    orders = process.outputWriter();
    send(setup);
  }

  public Measurement run(Step step) throws IOException {
    send(step);
    BufferedReader output = process.inputReader();
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      if (line.startsWith("{")) {
        return json.readValue(line, Measurement.class);
      }
      System.err.println(line); // The JVM's own log.
    }
    throw new ClusterException("the load generator stopped; its last words are above");
  }

  private void send(Object order) throws IOException {
    orders.write(json.writeValueAsString(order));
    orders.newLine();
    orders.flush();
  }

  @Override
  public void close() throws IOException {
    try {
      orders.close();
      Waiting.until(EXIT_LIMIT, () -> !process.isAlive());
    } finally {
      process.destroyForcibly().onExit().join();
    }
  }
}
