package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.Target;
import dev.rangefence.launcher.Output;
import dev.rangefence.store.directory.StorageOverview;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Storage splits and moves tablets by itself; these do it on demand. */
@Command(name = "tablet", description = "List, split and move storage's tablets.")
public final class TabletCommand {
  record Row(
      String tablet,
      int group,
      @Nullable String leader,
      long bytes,
      int guards,
      List<String> members) {}

  @Command(description = "List every tablet, with its Raft group, size and guard fragments.")
  void list(
      @Mixin(name = Target.MIXIN) Target target,
      @Option(names = "--json", description = "Print JSON.") boolean json)
      throws IOException {
    StorageOverview storage = target.storage().overview().join();
    List<Row> rows =
        storage.tablets().stream()
            .map(t ->
                new Row(
                    t.name(),
                    t.route().group(),
                    storage.leaderOf(t).orElse(null),
                    t.bytes(),
                    t.guardFragments(),
                    storage.groupOf(t).map(StorageOverview.Group::members).orElse(List.of())))
            .toList();
    if (json) {
      Output.json(rows);
    } else {
      Output.Table table =
          new Output.Table("TABLET", "GROUP", "LEADER", "BYTES", "GUARDS", "MEMBERS");
      rows.forEach(r ->
          table.row(
              r.tablet(),
              r.group(),
              r.leader(),
              r.bytes(),
              r.guards(),
              String.join(",", r.members())));
      table.print();
    }
  }

  @Command(description = "Split the key's tablet in two.")
  void split(@Mixin(name = Target.MIXIN) Target target, @Mixin RangeArgument place) {
    long position = place.position();
    target.storage().split(position).join();
  }

  @Command(description = "Move the key's tablet to another Raft group.")
  void move(
      @Mixin(name = Target.MIXIN) Target target,
      @Mixin RangeArgument place,
      @Option(names = "--to", required = true, paramLabel = "GROUP", description = "Its number.")
          int group) {
    long position = place.position();
    target.storage().move(position, group).join();
  }
}
