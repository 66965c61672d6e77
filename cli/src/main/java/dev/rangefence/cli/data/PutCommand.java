package dev.rangefence.cli.data;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.launcher.Output;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Takes its value from an argument, a file or standard input. */
@Command(name = "put", description = "Set a key's value, and print its new version.")
public final class PutCommand extends WriteCommand {
  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "VALUE",
      description = "The value. With - or nothing, it is read from standard input.")
  private @Nullable String text;

  @Option(names = "--file", paramLabel = "FILE", description = "Read the value from a file.")
  private @Nullable Path file;

  @Override
  Bytes value() throws IOException {
    if (file != null) {
      if (text != null) {
        throw new IllegalArgumentException("give either a VALUE or --file, not both");
      }
      try (InputStream in = Files.newInputStream(file)) {
        return read(in);
      }
    } else if (text != null) {
      return text.equals("-") ? read(System.in) : Bytes.utf8(text);
    }
    // A forgotten argument must neither hang at a terminal nor empty a key in a script.
    Bytes piped = Output.isTerminal() ? Bytes.EMPTY : read(System.in);
    if (piped.length() == 0) {
      throw new IllegalArgumentException("no value: give a VALUE, --file, or standard input");
    }
    return piped;
  }

  private static Bytes read(InputStream in) throws IOException {
    byte[] bytes = in.readNBytes(Limits.MAX_VALUE_BYTES + 1);
    if (bytes.length > Limits.MAX_VALUE_BYTES) {
      throw new CommandFailure(Exit.REFUSED, "refused: the value is over the limit of 16 MiB");
    }
    return Bytes.wrap(bytes);
  }
}
