package dev.rangefence.verify.scenario.operators;

import static dev.rangefence.core.link.Role.CACHE;
import static dev.rangefence.core.link.Role.CONTROLLER;
import static dev.rangefence.core.link.Role.STORAGE;

import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.DiskImage;
import dev.rangefence.cluster.JavaCommand;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.verify.scenario.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Every controller forgets tokens that it has issued, and the operator runs {@code recover}. */
final class LostControllers {
  /** By then, a write that works does not rest on a lease from the former controllers. */
  private static final Duration LEASES_END = Duration.ofSeconds(7);

  private static final Duration NOTICING = Duration.ofSeconds(30);
  private static final int RECOVER_SECONDS = 60;

  /** Known by name only, since the tests of the command line depend on this module. */
  private static final String COMMAND_LINE = "dev.rangefence.cli.Main";

  private LostControllers() {}

  /**
   * From copies, after a crash of everything. The cluster has started once from those disks, and
   * starts again in the same way, so it would issue the same tokens and versions again.
   */
  static void restored(Run run, Runnable meanwhile) {
    List<LocalNode> all = run.cluster().nodes();
    List<LocalNode> withOneCache =
        Steps.concat(
            run.cluster().nodes(CONTROLLER, STORAGE), run.anyOf(run.cluster().nodes(CACHE)));
    Steps.kill(run, all);
    Map<LocalNode, DiskImage> images = images(run);
    Steps.start(run, withOneCache);
    try (Grants grants = new Grants(run)) {
      // Otherwise the outages of the two crashes would be timed as one.
      run.load().awaitRecovery();
      Steps.kill(run, all);
      putBack(run, images, false);
      Steps.start(run, withOneCache);
      recoverIfAsked(run, grants, meanwhile);
    }
    Steps.start(run, all);
  }

  /** In place, under cache servers that live on with tokens which the images know nothing of. */
  static void rolledBack(Run run, Runnable meanwhile) {
    List<LocalNode> controllers = run.cluster().nodes(CONTROLLER);
    Map<LocalNode, DiskImage> images = images(run);
    try (Grants grants = new Grants(run)) {
      grants.moveAndRewrite();
      Steps.kill(run, controllers);
      putBack(run, images, true);
      Steps.start(run, controllers);
      Waiting.sleep(LEASES_END);
      recoverIfAsked(run, grants, meanwhile);
    }
  }

  static void wiped(Run run, Runnable meanwhile) {
    List<LocalNode> controllers = run.cluster().nodes(CONTROLLER);
    try (Grants grants = new Grants(run)) {
      Steps.kill(run, controllers);
      run.fault("wipe them", () -> controllers.forEach(LocalNode::wipe));
      Steps.start(run, controllers);
      Waiting.sleep(LEASES_END);
      recoverIfAsked(run, grants, meanwhile);
    }
  }

  private static Map<LocalNode, DiskImage> images(Run run) {
    Map<LocalNode, DiskImage> images = new LinkedHashMap<>();
    run.cluster().nodes(CONTROLLER).forEach(node -> images.put(node, OldDisks.image(run, node)));
    return images;
  }

  private static void putBack(Run run, Map<LocalNode, DiskImage> images, boolean inPlace) {
    images.forEach((node, image) -> {
      try (image) {
        OldDisks.putBack(run, image, node, inPlace);
      }
    });
  }

  /**
   * Controllers may carry on by themselves, if that is safe. Otherwise they must say what to do.
   */
  private static void recoverIfAsked(Run run, Grants grants, Runnable meanwhile) {
    boolean decided =
        Waiting.until(NOTICING, () -> advice(run).isPresent() || grants.tryToRewrite());
    Optional<String> advice = advice(run);
    run.expect(
        "the controllers serve, or ask for 'recover'",
        decided,
        advice.orElse(decided ? "they serve" : "they do neither"));
    if (advice.isPresent() || !decided) {
      run.repair("rangefence recover --yes", () -> recover(run));
    }
    meanwhile.run();
    if (advice.isPresent()) {
      grants.rewrite();
    }
  }

  private static Optional<String> advice(Run run) {
    return run.cluster().nodes(CONTROLLER).stream()
        .flatMap(node -> node.problems().stream())
        .filter(problem -> problem.contains("rangefence recover"))
        .findFirst();
  }

  private static void recover(Run run) {
    String folder = run.cluster().folder().toString();
    try {
      Path log =
          Files.createDirectories(run.settings().folder().resolve("logs")).resolve("recover.log");
      Process command =
          JavaCommand.of("command", List.of(COMMAND_LINE, "recover", "--yes", "--dir", folder))
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(log.toFile()))
              .start();
      command.onExit().completeOnTimeout(command, RECOVER_SECONDS, TimeUnit.SECONDS).join();
      if (command.destroyForcibly().onExit().join().exitValue() != 0) {
        throw new ClusterException("'recover' failed; see " + log);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
