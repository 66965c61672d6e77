package dev.rangefence.acceptance;

import dev.rangefence.cluster.LocalCluster;
import java.io.File;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.FileUtils;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/**
 * A cluster is closed before its test's result is known, so each saves its logs. This deletes those
 * of the tests that did not fail, and {@code bin/test-all} prints the rest.
 */
public final class LogsOfFailures implements TestExecutionListener {
  private final Set<File> earlier = new HashSet<>();

  @Override
  public void executionStarted(TestIdentifier test) {
    earlier.addAll(saved());
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    if (test.isTest() && result.getStatus() != TestExecutionResult.Status.FAILED) {
      saved().stream().filter(logs -> !earlier.contains(logs)).forEach(FileUtils::deleteQuietly);
    }
  }

  private static List<File> saved() {
    String folder = System.getProperty(LocalCluster.KEEP_LOGS);
    File[] clusters = folder == null ? null : new File(folder).listFiles();
    return clusters == null ? List.of() : List.of(clusters);
  }
}
