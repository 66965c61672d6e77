package dev.rangefence.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.mutation.Mutant;
import java.lang.classfile.CodeBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Takes one rule out of the checks of a database (H3, H9), and requires a story to show it. */
final class PlantedBugsTest {
  private static final String CHECK = "controller.witness.DatabaseCheck";
  private static final String UNNOTICED = "the recovery ended without an acknowledged commit";
  private static final String PASSED = "a former database passed for its successor";

  @TempDir Path folder;

  /** The database that a restore has replaced comes back, with every count higher. */
  public static final class FormerDatabase {
    private FormerDatabase() {}

    public static @Nullable String failureOf(Path folder) {
      FakeDatabase database = new FakeDatabase();
      ControlPlane cluster =
          new ControlPlane(1, folder, ControllerSettings.defaults().withRanges(8), 3, database);
      database.meetTheFormerDatabase();
      cluster.runFor(ofSeconds(5));
      return cluster.ownerAt(0) == null ? null : PASSED;
    }
  }

  @Test
  void aFormerDatabasePassesOnlyIfAnyHigherAdmissionWillDo() {
    Mutant mutant =
        new Mutant("store.history.CommitLevel", "isPastAdmissionOf", Mutant::returnFalse);
    assertThat(FormerDatabase.failureOf(folder.resolve("sound"))).isNull();
    assertThat(mutant.failureOf(FormerDatabase.class, folder.resolve("mutant"))).isEqualTo(PASSED);
  }

  /** The controllers' disks are lost with a commit, of which one cache server knows. */
  public static final class LostCommit {
    private LostCommit() {}

    public static @Nullable String failureOf(Path folder) {
      FakeDatabase database = new FakeDatabase();
      ControlPlane cluster =
          new ControlPlane(1, folder, ControllerSettings.defaults().withRanges(8), 3, database);
      assertThat(cluster.await(database.commitFrom(cluster.ownerAt(0).name(), Duration.ZERO)))
          .isTrue();
      List<String> controllers = List.copyOf(cluster.controllers.keySet());
      controllers.forEach(cluster::crashController);
      cluster.group().rollBack(0);
      database.rollBack(1);
      database.failOver();
      database.forgiveLoss(); // Or the fake itself would stop the recovery.
      controllers.forEach(cluster::startController);
      cluster.runFor(ofSeconds(5));

      CompletableFuture<Void> recovery = cluster.admin.recover();
      cluster.runUntil(recovery::isDone, ofSeconds(60));
      if (!recovery.isCompletedExceptionally()) {
        return UNNOTICED;
      }
      assertThat(recovery.exceptionNow()).hasMessageContaining("accept-loss");
      return null;
    }
  }

  @Test
  void withEveryRuleTheLossIsNoticed() {
    assertThat(LostCommit.failureOf(folder)).isNull();
  }

  @Test
  void withTheServersLevelsUnheardItIsNot() {
    Mutant mutant = new Mutant(CHECK, "hear", CodeBuilder::return_);
    assertThat(mutant.failureOf(LostCommit.class, folder)).isEqualTo(UNNOTICED);
  }

  @Test
  void withAnyDatabaseTakenForFitTheLossIsNotNoticed() {
    Mutant mutant = new Mutant(CHECK, "isFit", Mutant::returnTrue);
    assertThat(mutant.failureOf(LostCommit.class, folder)).isEqualTo(UNNOTICED);
  }
}
