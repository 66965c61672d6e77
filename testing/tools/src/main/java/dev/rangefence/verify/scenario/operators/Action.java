package dev.rangefence.verify.scenario.operators;

import static dev.rangefence.core.link.Role.CONTROLLER;
import static dev.rangefence.core.link.Role.STORAGE;

import dev.rangefence.core.link.Role;
import dev.rangefence.verify.scenario.Episode;
import dev.rangefence.verify.scenario.Settings;
import java.util.Locale;

/** The episodes of {@link Operators}, in the order in which it plays them. */
enum Action {
  CONTROLLER_FOUNDER(CONTROLLER, Founders::controllerReturns),
  STORAGE_FOUNDER(STORAGE, Founders::storageReturns),
  STORAGE_REPLACED(STORAGE, Twins.predecessorWakes(STORAGE, false)),
  STORAGE_CLONED(STORAGE, Twins.predecessorWakes(STORAGE, true)),
  STORAGE_TWINS(STORAGE, Twins.bothRun(STORAGE)),
  STORAGE_ROLLED_BACK(STORAGE, OldDisks.ofOne(STORAGE, true)),
  STORAGE_RESTORED(STORAGE, OldDisks.ofOne(STORAGE, false)),
  STORAGE_READDRESSED(STORAGE, Outages::newAddresses),
  STORAGE_LEADER_CUT(STORAGE, Outages::leaderCutFromCacheServers),
  DEAD_AND_RESTARTED(STORAGE, Outages::oneDeadAndAnotherRestarts),
  CONTROLLER_REPLACED(CONTROLLER, Twins.predecessorWakes(CONTROLLER, false)),
  CONTROLLER_CLONED(CONTROLLER, Twins.predecessorWakes(CONTROLLER, true)),
  CONTROLLER_TWINS(CONTROLLER, Twins.bothRun(CONTROLLER)),
  CONTROLLER_ROLLED_BACK(CONTROLLER, OldDisks.ofOne(CONTROLLER, true)),
  CONTROLLER_RESTORED(CONTROLLER, OldDisks.ofOne(CONTROLLER, false)),
  LEADER_REMOVES_ITSELF(CONTROLLER, SelfRemoval::play),
  ALL_CONTROLLERS_RESTORED(CONTROLLER, LostControllers::restored),
  ALL_CONTROLLERS_ROLLED_BACK(CONTROLLER, LostControllers::rolledBack),
  ALL_CONTROLLERS_WIPED(CONTROLLER, LostControllers::wiped),
  STRANGER(CONTROLLER, OtherClusters::strangerTakesAnAddress),
  RECREATED(STORAGE, OtherClusters::recreated);

  /** The nodes without which it cannot be played. A cluster on PostgreSQL has only controllers. */
  final Role needs;

  @SuppressWarnings("ImmutableEnumChecker") // Episodes keep no state.
  final Episode episode;

  Action(Role needs, Episode episode) {
    this.needs = needs;
    this.episode = episode;
  }

  String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Whether its cluster must have been founded by a single node of the role that it needs. */
  boolean needsALoneFounder() {
    return this == CONTROLLER_FOUNDER || this == STORAGE_FOUNDER;
  }

  boolean fits(Settings settings) {
    return needs != STORAGE || settings.storeUrl() == null;
  }
}
