package dev.rangefence.cli.data;

import dev.rangefence.cli.common.KeyArgument;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.launcher.Output;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints exactly a value's bytes, so that they can be piped. */
@Command(name = "get", description = "Print a key's value.")
public final class GetCommand extends TargetedCommand {
  /** The launcher script picks a code that it can tell from that of a JVM which does not start. */
  private static final int NOT_FOUND = Integer.getInteger("rangefence.not-found", Exit.NO);

  @Mixin private KeyArgument argument;

  @Option(
      names = "--json",
      description = "Print key, value and version as JSON. A missing key has a version too.")
  private boolean json;

  @Mixin private TimeoutOption timeout;

  @Override
  protected void run() throws IOException {
    Key key = argument.key();
    Versioned answer = target.client(timeout.duration).get(key);
    if (!answer.found()) {
      if (json) {
        Output.json(Line.ofMissing(key, answer.version()));
      }
      throw new CommandFailure(NOT_FOUND, "not found");
    } else if (json) {
      Output.json(Line.of(key, answer.value(), answer.version()));
    } else {
      System.out.write(Raw.array(answer.value()));
      if (Output.isTerminal() && !answer.value().toUtf8().endsWith("\n")) {
        System.out.println();
      }
    }
    if (System.out.checkError()) {
      throw new IOException("cannot write to standard output");
    }
  }
}
