package dev.rangefence.cli.data;

import dev.rangefence.cli.common.KeyArgument;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.client.Condition;
import dev.rangefence.client.WriteException;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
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
      description = "Only if the key has this version. 0 means that it has no value.")
  private @Nullable Long version;

  @Mixin private TimeoutOption timeout;

  /** The new value, or null to delete. */
  abstract @Nullable Bytes value() throws IOException;

  @Override
  protected final void run() throws IOException, WriteException {
    Key key = argument.key();
    Bytes value = value();
    Condition condition =
        version == null ? Condition.always() : Condition.ifVersion(Version.decode(version));
    System.out.println(
        target.client(timeout.duration).write(key, value, condition).join().orThrow());
  }
}
