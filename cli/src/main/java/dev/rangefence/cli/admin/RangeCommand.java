package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.Target;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.launcher.Output;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** With {@code move}, all that an outside sharder needs. */
@Command(name = "range", description = "List, split and merge ranges.")
public final class RangeCommand {
  record Row(String range, @Nullable String owner, long token, boolean moving, long load) {
    static Row of(RangeInfo info) {
      String name = info.interval().toString();
      return new Row(
          name, info.owner(), info.token().value(), info.moving(), Math.round(info.load()));
    }
  }

  @Command(description = "List every range, with its load in key operations a second.")
  void list(
      @Mixin(name = Target.MIXIN) Target target,
      @Option(names = "--json", description = "Print JSON.") boolean json)
      throws IOException {
    List<Row> rows = target.admin().ranges().join().stream().map(Row::of).toList();
    if (json) {
      Output.json(rows);
    } else {
      Output.Table table = new Output.Table("RANGE", "OWNER", "TOKEN", "LOAD");
      rows.forEach(row -> table.row(row.range(), row.owner(), row.token(), row.load()));
      table.print();
    }
  }

  @Command(description = "Split a range, so that its upper part starts at the key.")
  void split(@Mixin(name = Target.MIXIN) Target target, @Mixin RangeArgument place) {
    long position = place.position();
    target.admin().split(position).join();
    show(target, position);
  }

  @Command(description = "Join the key's range to the one before it, which has the same owner.")
  void merge(@Mixin(name = Target.MIXIN) Target target, @Mixin RangeArgument place) {
    long position = place.position();
    target.admin().merge(target.admin().locate(position).join().interval().first()).join();
    show(target, position);
  }

  private static void show(Target target, long position) {
    System.out.println(target.admin().locate(position).join().interval());
  }
}
