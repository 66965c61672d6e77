package dev.rangefence.verify.scenario.operators;

import static dev.rangefence.core.link.Role.CACHE;
import static dev.rangefence.core.link.Role.CONTROLLER;

import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.DiskImage;
import dev.rangefence.cluster.JavaCommand;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.verify.scenario.Episode;
import dev.rangefence.verify.scenario.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Every controller forgets tokens that it has issued, and the operator runs {@code recover}. */
final class LostControllers {
  /** By then, a write that works does not rest on a lease from the former controllers. */
  private static final Duration LEASES_END = Duration.ofSeconds(7);

  private static final Duration NOTICING = Duration.ofSeconds(30);
  private static final int RECOVER_SECONDS = 60;

  private LostControllers() {}

  /** From copies, after a crash of everything. The tokens that come next were used already. */
  static void restored(Run run, Runnable meanwhile) {
    goBack(run, meanwhile, run.cluster().nodes(), false);
  }

  /** In place, under cache servers that live on. */
  static void rolledBack(Run run, Runnable meanwhile) {
    goBack(run, meanwhile, run.cluster().nodes(CONTROLLER), true);
  }

  static void wiped(Run run, Runnable meanwhile) {
    List<LocalNode> controllers = run.cluster().nodes(CONTROLLER);
    try (Grants grants = new Grants(run)) {
      Steps.kill(run, controllers);
      run.fault("wipe them", () -> controllers.forEach(LocalNode::wipe));
      Steps.start(run, controllers);
      meanwhile.run();
      recoverIfAsked(run, grants);
    }
  }

  private static void goBack(
      Run run, Runnable meanwhile, List<LocalNode> crashed, boolean inPlace) {
    List<LocalNode> controllers = run.cluster().nodes(CONTROLLER);
    List<DiskImage> images = controllers.stream().map(node -> OldDisks.image(run, node)).toList();
    // New processes get new tokens, which the images know nothing of.
    Episode.blackout(_ -> run.cluster().nodes(CACHE)).play(run, () -> {});
    Episode.recover(run);
    try (Grants grants = new Grants(run)) {
      Steps.kill(run, crashed);
      for (int i = 0; i < controllers.size(); i++) {
        OldDisks.putBack(run, images.get(i), controllers.get(i), inPlace);
        images.get(i).close();
      }
      Steps.start(run, crashed);
      meanwhile.run();
      recoverIfAsked(run, grants);
    }
  }

  /**
   * Controllers may carry on by themselves, if that is safe. Otherwise they must say what to do.
   */
  private static void recoverIfAsked(Run run, Grants grants) {
    Waiting.sleep(LEASES_END);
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
    grants.moveAndRewrite();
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
          JavaCommand.of(
                  "command", List.of(JavaCommand.MAIN_CLASS, "recover", "--yes", "--dir", folder))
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
