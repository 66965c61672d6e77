package dev.rangefence.cli.data;

import dev.rangefence.cli.common.KeyArgument;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.client.Condition;
import dev.rangefence.client.WriteException;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Makes one write, and prints its version once it has committed. */
abstract class WriteCommand extends TargetedCommand {
  @Mixin private KeyArgument argument;

  @Option(
      names = "--if-version",
      paramLabel = "V",
      description = "Only if the key has this version, as 'get --json' printed it.")
  private @Nullable String version;

  @Option(
      names = "--if-absent",
      description = "Only if the key has no value. This holds again after a delete.")
  private boolean ifAbsent;

  @Mixin private TimeoutOption timeout;

  /** The new value, or null to delete. */
  abstract @Nullable Bytes value() throws IOException;

  @Override
  protected final void run() throws IOException, WriteException {
    Key key = argument.key();
    Condition condition = condition();
    Bytes value = value();
    System.out.println(
        target.client(timeout.duration).write(key, value, condition).join().orThrow());
  }

  private Condition condition() {
    if (version == null) {
      return ifAbsent ? Condition.ifAbsent() : Condition.always();
    } else if (ifAbsent) {
      throw new IllegalArgumentException("give --if-version or --if-absent, not both");
    }
    return VersionArgument.parse(version);
  }
}
