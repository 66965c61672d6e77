package dev.rangefence.cli.data;

import dev.rangefence.cli.common.KeyArgument;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.launcher.Output;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A key without a value is an answer like any other here, with the version 0. */
@Command(name = "get-all", description = "Print several keys as of one instant, as JSON Lines.")
public final class GetAllCommand extends TargetedCommand {
  @Parameters(paramLabel = "KEY", arity = "1..*", description = "Up to 1,024 keys, of any tags.")
  private List<String> texts;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "10s",
      description = "How long to try (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Override
  protected void run() throws IOException {
    List<Key> keys = texts.stream().map(KeyArgument::parse).toList();
    List<Versioned> answers = target.client(timeout).getAll(keys);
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
