package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.DiskImage;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.faults.Party;
import dev.rangefence.faults.Rule;
import dev.rangefence.storage.StorageFaults;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** The ways in which one node fails, each with its repair. */
public enum NodeFault {
  KILL("kill %s"),
  PAUSE("pause %s"),
  ISOLATE("cut %s off silently"),
  WIPE("wipe %s"),
  ROLL_BACK("put an older disk into %s"),
  DAMAGE("damage the disk of %s"),
  ERASE_GUARDS("stop %s and erase its guards");

  private final String text;

  NodeFault(String text) {
    this.text = text;
  }

  public String on(LocalNode node) {
    return text.formatted(node);
  }

  /** Returns the time just before the fault. */
  public long strike(Run run, LocalNode node) {
    Runnable action =
        switch (this) {
          case KILL -> node::kill;
          case PAUSE -> node::pause;
          case ISOLATE -> () -> isolation(node).forEach(run.faults()::add);
          case WIPE -> node::wipe;
          case ROLL_BACK -> prepareRollBack(run, node);
          case DAMAGE -> () -> damage(node);
          case ERASE_GUARDS -> () -> eraseGuards(node);
        };
    return run.fault(on(node), action);
  }

  /** Does what an operator would, which is never more than to start the process. */
  public void repair(Run run, LocalNode node) {
    switch (this) {
      case PAUSE -> run.step("resume " + node, node::resume);
      case ISOLATE ->
          run.step("reconnect " + node, () -> isolation(node).forEach(run.faults()::lift));
      case KILL, WIPE, ROLL_BACK, DAMAGE, ERASE_GUARDS -> run.restart(node);
    }
  }

  private static Runnable prepareRollBack(Run run, LocalNode node) {
    run.fault("kill " + node + " and copy its disk", node::kill);
    DiskImage image = DiskImage.of(node);
    run.restart(node);
    Waiting.sleep(Duration.ofSeconds(3));
    return () -> {
      try (image) {
        image.copyTo(node);
      }
    };
  }

  private static Stream<Rule> isolation(LocalNode node) {
    Rule outwards = Rule.cut(node.name(), Party.ALL);
    return Stream.of(outwards, outwards.reversed());
  }

  private static void eraseGuards(LocalNode node) {
    node.stop(); // After a kill, its latest guards would be in the log alone.
    try {
      if (StorageFaults.eraseGuards(node.dataFolder()) == 0) {
        throw new ClusterException(node + " had no guards to erase");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Overwrites bytes near the start of every file of some size, where any format has data. */
  private static void damage(LocalNode node) {
    node.kill();
    try (Stream<Path> files = Files.walk(node.dataFolder())) {
      for (Path path :
          files.filter(file -> file.toFile().isFile() && file.toFile().length() > 4096).toList()) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          file.seek(2048);
          file.writeLong(0x0bad_d15c_0bad_d15cL);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
