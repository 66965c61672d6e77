package dev.rangefence.bench.deploy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.bench.driver.Application.Caller;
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
import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The handle on a {@link GeneratorMain} process. */
final class GeneratorProcess implements Closeable {
  private static final Duration EXIT_LIMIT = Duration.ofSeconds(3);

  private final ObjectMapper json = new ObjectMapper();
  private final Process process;
  private final BufferedWriter orders;

  GeneratorProcess(Setup setup, Cores cores, List<String> jvmOptions) throws IOException {
    // A heap that grows faults its pages in while queries wait, which stalled every system alike.
    Library library = setup.endpoint().library();
    long heapBytes = setup.application().heapBytes();
    List<String> words =
        new ArrayList<>(
            List.of(
                "-Xms" + heapBytes, "-Xmx" + heapBytes, "-XX:+AlwaysPreTouch", "-XX:-ZProactive"));
    // Every client is quicker with huge pages, which ZGC cannot have everywhere. A peer in its best
    // form gets the parallel collector, which suits it most. All others have the JVM's default.
    boolean tuned = library != Library.RANGEFENCE && setup.application().caller() == Caller.BATCHED;
    if (library != Library.LINKED) {
      words.addAll(
          List.of(
              "-XX:-UseZGC",
              tuned ? "-XX:+UseParallelGC" : "-XX:+UseG1GC",
              "-XX:+UseTransparentHugePages"));
    }
    words.addAll(jvmOptions);
    words.add(GeneratorMain.class.getName());
    ProcessBuilder builder = JavaCommand.of("tool", words).redirectError(Redirect.INHERIT);
    // An application does not get the launcher's thresholds for the compiler.
    builder.command().removeIf(word -> word.startsWith("-XX:Tier4") && !jvmOptions.contains(word));
    List<Integer> pinned = library == Library.LINKED ? cores.clientsAndServers() : cores.clients();
    builder.command().addAll(0, Cores.pinTo(pinned));
    process = builder.start();
    orders = process.outputWriter();
    send(setup);
  }

  /** Replaces its clients. The JVM and its compiled code stay. */
  void replace(Setup setup) throws IOException {
    send(setup);
  }

  void prepare(Step step) throws IOException {
    send(step);
  }

  void awaitReady() throws IOException {
    awaitLine(GeneratorMain.READY);
  }

  void begin() throws IOException {
    send("begin");
  }

  Measurement result() throws IOException {
    return json.readValue(awaitLine("{"), Measurement.class);
  }

  private String awaitLine(String start) throws IOException {
    BufferedReader output = process.inputReader();
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      if (line.startsWith(start)) {
        return line;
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
