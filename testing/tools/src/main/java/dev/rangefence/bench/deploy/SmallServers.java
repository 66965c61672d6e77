package dev.rangefence.bench.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.cluster.ClusterException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.IOUtils;

/** The library in {@code small.c}, which slows any system's servers down from outside. */
public final class SmallServers {
  private SmallServers() {}

  /** Builds it, for the life of this process. Returns the words to put before a server's. */
  public static List<String> build() throws IOException {
    Path library = Files.createTempFile("rangefence-small-", ".so");
    library.toFile().deleteOnExit();
    Process compiler =
        new ProcessBuilder("cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", library.toString())
            .redirectErrorStream(true)
            .start();
    try (var source = compiler.getOutputStream()) {
      source.write(IOUtils.resourceToByteArray("/dev/rangefence/bench/deploy/small.c"));
    }
    String output = new String(compiler.getInputStream().readAllBytes(), UTF_8);
    if (compiler.onExit().join().exitValue() != 0) {
      throw new ClusterException("cannot build the library for --small-servers:\n" + output);
    }
    return List.of("env", "LD_PRELOAD=" + library);
  }
}
