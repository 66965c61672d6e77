package dev.rangefence.verify.scenario;

import dev.rangefence.client.Condition;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.verify.load.Audit;

/**
 * Keys that are written once and then left alone. A history lets a write of unknown outcome land at
 * any time, and a busy key would soon cover it up; here a late write stays in storage to be found.
 */
final class QuietKeys {
  private static final int VALUE_BYTES = 100;

  private QuietKeys() {}

  static Version write(Run run, Key key) {
    // Not by the load, which writes a key again if its write was slow.
    WriteOutcome outcome =
        run.load().clients().getFirst().put(key, VALUE_BYTES, Condition.always()).join();
    if (outcome instanceof WriteOutcome.Committed(Version version)) {
      return version;
    }
    throw new ClusterException("a write failed with no fault in force: " + outcome);
  }

  static void expectUnchanged(Run run, String label, Key key, Version written) {
    Version stored =
        Audit.by(run.load().clients().getFirst()).getOrDefault(key, Versioned.ABSENT).version();
    run.expect(
        label + " is unchanged in storage",
        stored.equals(written),
        "version " + stored + ", was " + written);
  }
}
