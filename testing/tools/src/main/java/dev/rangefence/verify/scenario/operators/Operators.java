package dev.rangefence.verify.scenario.operators;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.verify.scenario.Episode;
import dev.rangefence.verify.scenario.Run;
import dev.rangefence.verify.scenario.Scenario;
import dev.rangefence.verify.scenario.Settings;
import java.util.List;
import java.util.stream.Stream;

/**
 * Nodes are replaced, restored, renumbered and re-created under load. Each episode arranges that
 * the nodes which are up would make a majority that lacks acknowledged writes, if a name could pass
 * for an identity or a restore for a restart.
 */
public final class Operators implements Scenario {
  private static final List<Action> SHORT_FORM =
      List.of(
          Action.STORAGE_REPLACED,
          Action.STORAGE_ROLLED_BACK,
          Action.STORAGE_READDRESSED,
          Action.ALL_CONTROLLERS_WIPED);

  /** The episodes that any running cluster can take, and that leave it with its data. */
  public static List<Episode> repeatable(Settings settings) {
    return Stream.of(Action.values())
        .filter(action -> !action.needsALoneFounder() && action != Action.RECREATED)
        .filter(action -> action.fits(settings))
        .map(Operators::announced)
        .toList();
  }

  @Override
  public String name() {
    return "operators";
  }

  @Override
  public List<String> episodes() {
    return Stream.of(Action.values()).map(Action::label).toList();
  }

  @Override
  public ClusterSpec cluster(ClusterSpec usual, Settings settings) {
    ClusterSpec spec = usual;
    for (Action action : chosen(settings)) {
      spec = action.needsALoneFounder() ? spec.withCount(action.needs, 1) : spec;
    }
    return spec;
  }

  /** It would outlive the crash of every cache server, and remember what they knew. */
  @Override
  public boolean hasLinkedServer() {
    return false;
  }

  @Override
  public void play(Run run) {
    for (Action action : chosen(run.settings())) {
      announced(action).play(run, () -> {});
      Episode.recover(run);
    }
  }

  private static Episode announced(Action action) {
    return (run, meanwhile) ->
        run.episode(action.label(), () -> action.episode.play(run, meanwhile));
  }

  private static List<Action> chosen(Settings settings) {
    if (settings.episodes().isEmpty()) {
      List<Action> usual = settings.isShort() ? SHORT_FORM : List.of(Action.values());
      return usual.stream().filter(action -> action.fits(settings)).toList();
    }
    List<Action> named =
        Stream.of(Action.values())
            .filter(each -> settings.episodes().contains(each.label()))
            .toList();
    for (Action action : named) {
      if (!action.fits(settings)) {
        throw new IllegalArgumentException(action.label() + " needs storage nodes, not PostgreSQL");
      }
    }
    return named;
  }
}
