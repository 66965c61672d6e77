package dev.rangefence.cli.data;

import dev.rangefence.cli.common.KeyArgument;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.launcher.Output;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A key without a value is an answer like any other here, with the version 0. */
@Command(name = "get-all", description = "Print several keys as of one instant, as JSON Lines.")
public final class GetAllCommand extends TargetedCommand {
  @Parameters(paramLabel = "KEY", arity = "1..*", description = "Up to 1,024 keys, of any tags.")
  private List<String> texts;

  @Mixin private TimeoutOption timeout;

  @Override
  protected void run() throws IOException {
    List<Key> keys = texts.stream().map(KeyArgument::parse).toList();
    List<Versioned> answers = target.client(timeout.duration).getAll(keys);
    for (int i = 0; i < keys.size(); i++) {
      Versioned answer = answers.get(i);
      Output.json(
          answer.found()
              ? Line.of(keys.get(i), answer.value(), answer.version())
              : Line.of(keys.get(i), answer.version()));
    }
    if (System.out.checkError()) {
      throw new IOException("cannot write to standard output");
    }
  }
}
