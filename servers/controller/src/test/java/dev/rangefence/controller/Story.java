package dev.rangefence.controller;

import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.controller.leader.Charter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The scene that the stories open on: three servers, 64 ranges, and a position that A owns. */
abstract class Story {
  static final long POSITION = ControlPlane.WATCHED.get(1);

  @TempDir Path folder;
  ControlPlane cluster;
  Owner a;
  Owner b;
  Owner c;

  @BeforeEach
  void startCluster() {
    open(folder, settings());
  }

  void open(Path disk, ControllerSettings settings) {
    cluster = new ControlPlane(1, disk, settings.withRanges(64), 3, null, isFoundedClosed());
    a = cluster.ownerAt(POSITION);
    b = cluster.otherThan(a);
    c = cluster.otherThan(a, b);
  }

  boolean isFoundedClosed() {
    return false;
  }

  ControllerSettings settings() {
    return ControllerSettings.defaults();
  }

  static Duration seconds(double count) {
    return Duration.ofMillis((long) (count * 1000));
  }

  /** An earlier fault in storage would keep the move from starting. */
  void onceTheMoveHasBegun(Runnable fault) {
    cluster.world.wires().onNext(LeaseMessage.Release.class::isInstance, fault);
  }

  String shownOwner() {
    return cluster.await(cluster.admin.locate(POSITION)).owner();
  }

  void cutFromControllers(Owner owner) {
    cluster.world.wires().hold(owner.name(), "controller-*");
    cluster.world.wires().hold("controller-*", owner.name());
  }

  /** They promise no term from 9 s later on (I6). */
  void cutControllersFromStorage() {
    cluster.controllers.keySet().forEach(name -> cluster.wires.get(name).cut = true);
  }

  /** Restarts all controllers with only the first {@code entries} of their log. */
  void restore(long entries) {
    List<String> names = List.copyOf(cluster.controllers.keySet());
    names.forEach(cluster::crashController);
    cluster.group().rollBack(entries);
    names.forEach(cluster::startController);
  }

  /** Leaves storage as release 0.5.0 does. Restart the controllers next, or they store it again. */
  void eraseTheCharter() {
    cluster.erase(Charter.COPIES);
  }

  /** The servers restart too, so that they know only what the new controllers tell them. */
  void loseTheControllers() {
    restore(0);
    for (Owner owner : List.copyOf(cluster.owners.values())) {
      owner.process.crash();
      cluster.startOwner(owner.name());
    }
    cluster.await(cluster.admin.recover());
    cluster.settle(seconds(10));
  }

  /** Restarts all controllers, once a snapshot has replaced all that their log has now. */
  void restartFromASnapshot() {
    for (int i = 0; i < 200; i++) {
      cluster.await(cluster.admin.takeFloor());
    }
    killControllers();
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::startController);
  }

  void killControllers() {
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);
  }

  /** Gives A the range before that of {@link #POSITION} too, and returns where the two meet. */
  long boundaryBetweenTwoRangesOfA() {
    long boundary = cluster.await(cluster.admin.locate(POSITION)).interval().first();
    cluster.await(cluster.admin.move(boundary - 1, a.name()));
    return boundary;
  }

  boolean takenOver() {
    return b.writes(POSITION) || c.writes(POSITION);
  }
}
