package dev.rangefence.verify.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.commons.io.IOUtils;

/**
 * Steps the wall clocks of single nodes, and leaves the machine's alone. Each node runs with the
 * library {@code wall-clock.c}, which native code such as RocksDB goes through too. A step is never
 * taken back, since that would heal a node that waits for the old time.
 */
final class WallClocks {
  private static final String LIBRARY = "wall-clock.so";

  /** From less than a lease's term to more than any timeout. */
  private static final List<Duration> STEPS =
      List.of(
          Duration.ofMillis(700), Duration.ofSeconds(40), Duration.ofHours(1), Duration.ofDays(2));

  /** One node's file. It outlives the node's process, as a machine's clock would. */
  record Dial(MemorySegment memory) {
    static Dial in(Path folder) {
      try (FileChannel file = FileChannel.open(folder.resolve("wall-clock"), CREATE, READ, WRITE)) {
        return new Dial(
            file.map(FileChannel.MapMode.READ_WRITE, 0, 2 * Long.BYTES, Arena.ofAuto()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Returns the new offset in milliseconds. */
    long step(Duration by) {
      long offset = memory.getAtIndex(ValueLayout.JAVA_LONG, 0) + by.toMillis();
      memory.setAtIndex(ValueLayout.JAVA_LONG, 0, offset);
      return offset;
    }

    long lastOffsetRead() {
      return memory.getAtIndex(ValueLayout.JAVA_LONG, 1);
    }
  }

  private record Step(Dial dial, long offset, boolean forward) {}

  private final Run run;
  private final List<Role> roles;

  /** Its own, so that a seed deals the same faults with or without a compiler. */
  private final Random random;

  private final List<Step> unread = new ArrayList<>();
  private int rounds;
  private int forward;
  private int back;

  WallClocks(Run run) {
    this.run = run;
    this.random = new Random(run.settings().seed());
    this.roles =
        ClusterSpec.ROLES.stream()
            .filter(role -> !run.cluster().nodes(role).isEmpty())
            .filter(role -> !run.cluster().spec().of(role).commandPrefix().isEmpty())
            .toList();
  }

  /** Has every node start with the library, if this is Linux and has a C compiler. */
  static ClusterSpec fit(ClusterSpec spec, Path folder) {
    if (!canCompile()) {
      return spec;
    }
    List<String> prefix = commandPrefix(folder);
    ClusterSpec fitted = spec;
    for (Role role : ClusterSpec.ROLES) {
      fitted = fitted.withCommandPrefix(role, prefix);
    }
    return fitted;
  }

  private static boolean canCompile() {
    return System.getProperty("os.name").equals("Linux")
        && Path.of("/usr/bin/cc").toFile().canExecute();
  }

  /** Builds the library in {@code folder}, and returns what starts a program with it. */
  static List<String> commandPrefix(Path folder) {
    String library = folder.resolve(LIBRARY).toAbsolutePath().toString();
    try {
      Process compiler =
          new ProcessBuilder(
                  "/usr/bin/cc", "-O2", "-shared", "-fPIC", "-o", library, "-xc", "-", "-ldl")
              .redirectErrorStream(true)
              .start();
      try (OutputStream source = compiler.getOutputStream()) {
        source.write(IOUtils.resourceToByteArray("/dev/rangefence/verify/wall-clock.c"));
      }
      String output = IOUtils.toString(compiler.getInputStream(), UTF_8);
      if (compiler.onExit().join().exitValue() != 0) {
        throw new ClusterException("cannot build " + library + ": " + output);
      }
      return List.of("env", "LD_PRELOAD=" + library);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Steps the nodes of the next role, some back and some forward. It counts as no fault, so it
   * gives an outage no more time.
   */
  void stepNextRole() {
    if (roles.isEmpty()) {
      return;
    }
    countRead();
    boolean ahead = random.nextBoolean();
    for (LocalNode node : run.cluster().nodes(roles.get(rounds++ % roles.size()))) {
      ahead = !ahead;
      step(node, STEPS.get(random.nextInt(STEPS.size())), ahead);
    }
  }

  private void step(LocalNode node, Duration size, boolean ahead) {
    Dial dial = Dial.in(run.cluster().folder().resolve(node.toString()));
    run.step(
        "step the wall clock of %s %s by %.1f s"
            .formatted(node, ahead ? "forward" : "back", size.toMillis() / 1e3),
        () -> unread.add(new Step(dial, dial.step(ahead ? size : size.negated()), ahead)));
  }

  /** A step counts only once its node has looked at the stepped clock. */
  private void countRead() {
    List<Step> read = unread.stream().filter(it -> it.dial.lastOffsetRead() == it.offset).toList();
    unread.removeAll(read);
    forward += (int) read.stream().filter(Step::forward).count();
    back += (int) read.stream().filter(it -> !it.forward).count();
  }

  void report() {
    countRead();
    run.figure("wall_clock_steps", forward + back);
    if (roles.isEmpty()) {
      run.step("no wall clock was stepped: that needs Linux and /usr/bin/cc", () -> {});
    } else if (rounds > 0) {
      run.expect(
          "nodes saw their wall clocks step both ways",
          forward > 0 && back > 0,
          forward + " forward, " + back + " back");
    }
  }
}
