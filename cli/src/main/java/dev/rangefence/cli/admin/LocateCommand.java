package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.KeyArgument;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.launcher.Output;
import dev.rangefence.store.directory.TabletInfo;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Ranges and tablets are named by their bounds. PostgreSQL has no tablets. */
@Command(name = "locate", description = "Show a key's range, owner, token and tablet.")
public final class LocateCommand extends TargetedCommand {
  @Mixin private KeyArgument key;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  record Location(String range, @Nullable String owner, long token, @Nullable String tablet) {}

  @Override
  protected void run() throws IOException {
    long position = key.position();
    String tablet =
        target.storage().overview().join().locate(position).map(TabletInfo::name).orElse(null);
    RangeInfo range = target.admin().locate(position).join();
    if (json) {
      Output.json(
          new Location(range.interval().toString(), range.owner(), range.token().value(), tablet));
    } else {
      Output.Table table = new Output.Table("RANGE", "OWNER", "TOKEN", "TABLET");
      table.row(range.interval(), range.owner(), range.token(), tablet);
      table.print();
    }
  }
}
