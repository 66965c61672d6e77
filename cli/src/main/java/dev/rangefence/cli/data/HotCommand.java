package dev.rangefence.cli.data;

import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.control.admin.ClusterStatus.Server;
import dev.rangefence.core.link.Caller;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.launcher.Output;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Reply.KeyRates;
import dev.rangefence.protocol.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A key has a row for each server that has lately answered for it. */
@Command(
    name = "hot",
    description = "Show the most read and most written keys of the last few seconds.")
public final class HotCommand extends TargetedCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "How many keys of each kind (default: ${DEFAULT-VALUE}).")
  private int limit = 10;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  record Row(
      String key,
      String server,
      long readsPerSecond,
      long fromCopiesPerSecond,
      long writesPerSecond) {
    Row(KeyRates rates, Server server) {
      this(
          Line.printable(rates.key()),
          server.name(),
          rates.reads(),
          rates.fromCopies(),
          rates.writes());
    }
  }

  record Report(List<Row> mostRead, List<Row> mostWritten) {}

  private record Asked(Server server, CompletableFuture<CacheMessage> reply) {}

  @Override
  protected void run() throws IOException {
    if (limit < 1) {
      throw new IllegalArgumentException("--limit must be at least 1");
    }
    List<Server> servers = target.admin().status().join().servers();
    ClusterAccess access = target.access();
    try (Caller<CacheMessage> caller =
        new Caller<>(access.network(), CacheMessage.PROTOCOL, access.loop())) {
      List<Asked> asked =
          servers.stream()
              .map(it -> new Asked(it, caller.call(it.address(), new Request.Hot(), TIMEOUT)))
              .toList();
      List<Row> rows = asked.stream().flatMap(one -> rowsOf(one).stream()).toList();
      print(new Report(top(rows, Row::readsPerSecond), top(rows, Row::writesPerSecond)));
    }
  }

  private static List<Row> rowsOf(Asked asked) {
    String why;
    try {
      CacheMessage reply = asked.reply().join();
      if (reply instanceof Reply.HotKeys(List<KeyRates> keys)) {
        return keys.stream().map(rates -> new Row(rates, asked.server())).toList();
      } else if (reply instanceof Reply.Refused refused && refused.why() == Refusal.FORBIDDEN) {
        throw new CommandFailure(Exit.REFUSED, "only a user who may read every key sees hot keys");
      }
      why = "it answered " + reply;
    } catch (CompletionException e) {
      why = ClusterAccess.messageOf(e);
    }
    System.err.println("the keys of " + asked.server().name() + " are left out: " + why);
    return List.of();
  }

  private List<Row> top(List<Row> rows, ToLongFunction<Row> rate) {
    return rows.stream()
        .filter(row -> rate.applyAsLong(row) > 0)
        .sorted(Comparator.comparingLong(rate).reversed())
        .limit(limit)
        .toList();
  }

  private void print(Report report) throws IOException {
    if (json) {
      Output.json(report);
    } else {
      print("MOST READ", report.mostRead());
      System.out.println();
      print("MOST WRITTEN", report.mostWritten());
    }
  }

  private static void print(String heading, List<Row> rows) {
    Output.Table table = new Output.Table(heading, "SERVER", "READS/S", "FROM COPIES", "WRITES/S");
    rows.forEach(row ->
        table.row(
            row.key(),
            row.server(),
            row.readsPerSecond(),
            row.fromCopiesPerSecond(),
            row.writesPerSecond()));
    table.print();
  }
}
