package dev.rangefence.controller;

import java.nio.file.Path;
import java.time.Duration;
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
    cluster = new ControlPlane(1, disk, settings.withRanges(64), 3);
    a = cluster.ownerAt(POSITION);
    b = cluster.otherThan(a);
    c = cluster.otherThan(a, b);
  }

  ControllerSettings settings() {
    return ControllerSettings.defaults();
  }

  static Duration seconds(double count) {
    return Duration.ofMillis((long) (count * 1000));
  }

  String shownOwner() {
    return cluster.await(cluster.admin.locate(POSITION)).owner();
  }

  boolean takenOver() {
    return b.writes(POSITION) || c.writes(POSITION);
  }
}
