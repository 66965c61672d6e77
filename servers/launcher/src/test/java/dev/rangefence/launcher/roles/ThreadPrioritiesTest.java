package dev.rangefence.launcher.roles;

import static dev.rangefence.launcher.roles.ThreadPriorities.PATIENT;
import static dev.rangefence.launcher.roles.ThreadPriorities.PROMPT;
import static dev.rangefence.launcher.roles.ThreadPriorities.YIELDING;
import static dev.rangefence.launcher.roles.ThreadPriorities.termsOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Role;
import org.junit.jupiter.api.Test;

class ThreadPrioritiesTest {
  @Test
  void storagesLoopsGoBeforeItsBulkWork() {
    assertThat(termsOf(Role.STORAGE, "raft-5-1")).isEqualTo(PROMPT);
    assertThat(termsOf(Role.CONTROLLER, "JRaft-LogManage")).isEqualTo(PROMPT);
    assertThat(termsOf(Role.STORAGE, "C2 CompilerThre")).isEqualTo(YIELDING);
  }

  @Test
  void whatANodeCannotDoWithoutKeepsItsShare() {
    assertThat(termsOf(Role.STORAGE, "raft-disk-3")).as("it stores votes").isNull();
    assertThat(termsOf(Role.STORAGE, "rocksdb:high")).as("it flushes").isEqualTo(PATIENT);
    assertThat(termsOf(Role.STORAGE, "rocksdb:low")).as("it compacts").isEqualTo(PATIENT);
    assertThat(termsOf(Role.STORAGE, "ZWorkerYoung#0")).isEqualTo(PATIENT);
    assertThat(termsOf(Role.CACHE, "C2 CompilerThre")).isEqualTo(PATIENT);
    assertThat(termsOf(Role.STORAGE, "C1 CompilerThre")).isEqualTo(PATIENT);
    assertThat(termsOf(Role.CACHE, "lease-5-1")).isEqualTo(PROMPT);
  }
}
