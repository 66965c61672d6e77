package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.Target;
import dev.rangefence.cluster.ClientRegister;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.front.FrontAdmin;
import dev.rangefence.front.Schemas;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.launcher.Output;
import dev.rangefence.launcher.StoreAddress;
import dev.rangefence.net.internal.SystemClock;
import dev.rangefence.postgres.UnfitDatabaseException;
import dev.rangefence.store.FrontedStore.Register;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages the fronted tables of a database. */
@Command(name = "front", description = "Serve your own PostgreSQL tables from memory, never stale.")
public final class FrontCommand {
  /** A comma that is not between double quotes. */
  private static final String COMMA = ",(?=(?:[^\"]*\"[^\"]*\")*[^\"]*\\z)";

  /** The states of a connection that ended in a statement, which may have been the commit. */
  private static final Set<String> LOST = Set.of("08006", "57P01", "57P02");

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The database that a subcommand is about. */
  static final class Database {
    @Option(
        names = "--front",
        paramLabel = "JDBC_URL",
        description = "The database, as the cache servers have it (default: RANGEFENCE_FRONT).")
    private @Nullable String url;

    <T> T ask(Function<FrontAdmin, T> question) {
      String address = url == null ? System.getenv().getOrDefault("RANGEFENCE_FRONT", "") : url;
      StoreAddress.check("front", address);
      try (FrontAdmin admin = new FrontAdmin(address)) {
        return question.apply(admin);
      } catch (FrontAdmin.Refused | UnfitDatabaseException e) {
        throw new CommandFailure(Exit.REFUSED, String.valueOf(e.getMessage()), e);
      }
    }

    void change(Consumer<FrontAdmin> change) {
      ask(admin -> {
        try {
          change.accept(admin);
        } catch (FrontAdmin.Refused e) {
          if (e.getCause() instanceof SQLException cause
              && LOST.contains(String.valueOf(cause.getSQLState()))) {
            throw new CommandFailure(
                Exit.UNKNOWN,
                "outcome unknown, so look at 'rangefence front status': " + e.getMessage(),
                e);
          }
          throw e;
        }
        return admin;
      });
    }
  }

  @Command(description = "Print the SQL that a superuser runs once, before the first 'add'.")
  void setup(
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "The role that owns the tables, with no SQL quotes.")
          String role) {
    System.out.print(Schemas.guardFor(role));
  }

  @Command(description = "Front a table. The key sql/NAME/42 then holds the rows with that key.")
  void add(
      @Mixin(name = Target.MIXIN) Target target,
      @Mixin Database database,
      @Parameters(paramLabel = "NAME", description = "The name in its keys.") String name,
      @Option(
              names = "--table",
              required = true,
              paramLabel = "TABLE",
              description = "The table, spelled as in SQL.")
          String table,
      @Option(
              names = "--by",
              required = true,
              split = COMMA,
              splitSynopsisLabel = ",",
              paramLabel = "COLUMN",
              description = "The columns of the key: integers, uuids or text.")
          List<String> by,
      @Option(
              names = "--columns",
              required = true,
              split = COMMA,
              splitSynopsisLabel = ",",
              paramLabel = "COLUMN",
              description = "The columns of the value. Like a SELECT, it never gains another.")
          List<String> columns) {
    serve(target, database, admin -> admin.add(name, table, by, columns));
    System.out.println("fronted as " + Fronted.PREFIX + name + "/" + String.join("/", by));
  }

  /** Makes the change, reserves the keys, and has the cluster and the database meet. */
  private static void serve(Target target, Database database, Consumer<FrontAdmin> change) {
    Reservation.around(target, () -> database.change(change));
    Register key = registerOf(target);
    try {
      database.change(admin -> admin.introduce(key, SystemClock.INSTANCE));
    } catch (CommandFailure e) {
      throw new CommandFailure(Exit.UNKNOWN, Reservation.HALF_DONE + e.getMessage(), e);
    }
  }

  private static Register registerOf(Target target) {
    return ClientRegister.of(target.client(TIMEOUT), target.access())
        .orElseThrow(() ->
            new CommandFailure(
                Exit.REFUSED,
                "this cluster fronts no table: run 'rangefence front resume' first, or add"
                    + " --without-cluster if none serves the database"));
  }

  @Command(description = "Change a name's value, key or table, while it is in use.")
  void alter(
      @Mixin Database database,
      @Parameters(paramLabel = "NAME", description = "The name in its keys.") String name,
      @Option(names = "--table", paramLabel = "TABLE", description = "Its new table.")
          @Nullable String table,
      @Option(
              names = "--by",
              split = COMMA,
              splitSynopsisLabel = ",",
              paramLabel = "COLUMN",
              description = "All the columns of its new key.")
          @Nullable List<String> by,
      @Option(
              names = "--columns",
              split = COMMA,
              splitSynopsisLabel = ",",
              paramLabel = "COLUMN",
              description = "All the columns of its new value.")
          @Nullable List<String> columns) {
    if (table == null && by == null && columns == null) {
      throw new CommandFailure(Exit.USAGE, "give --columns, --by or --table");
    }
    database.change(admin -> admin.alter(name, table, by, columns));
    System.out.println("altered");
  }

  @Command(description = "Show which tables are served from memory, and why the others are not.")
  void status(
      @Mixin Database database,
      @Option(names = "--json", description = "Print it as JSON.") boolean json)
      throws IOException {
    FrontAdmin.Status status = database.ask(FrontAdmin::status);
    if (json) {
      Output.json(status);
    } else if (status.tables().isEmpty()) {
      System.out.println("no table is fronted");
    } else {
      Output.Table rows = new Output.Table("KEY", "TABLE", "COLUMNS", "SERVED FROM");
      for (FrontAdmin.Table table : status.tables()) {
        String source = table.problem() == null ? "memory" : "the database: " + table.problem();
        rows.row(table.key(), table.table(), String.join(",", table.columns()), source);
      }
      rows.print();
      System.out.println("relay: " + Objects.requireNonNullElse(status.relay(), "none"));
    }
  }

  @Command(description = "Read a table from the database, so that its writers do not wait.")
  void pause(
      @Mixin Database database,
      @Parameters(paramLabel = "NAME", description = "The name in its keys.") String name) {
    database.change(admin -> admin.pause(name));
    System.out.println("paused");
  }

  @Command(description = "Serve a table from memory again, and mend its triggers.")
  void resume(
      @Mixin(name = Target.MIXIN) Target target,
      @Mixin Database database,
      @Parameters(paramLabel = "NAME", description = "The name in its keys.") String name) {
    serve(target, database, admin -> admin.resume(name));
    System.out.println("resumed");
  }

  @Command(
      description =
          "Make this database the one that the cluster reads, and let its fronted tables take"
              + " writes. An ordinary fail-over needs no command.")
  void release(
      @Mixin(name = Target.MIXIN) Target target,
      @Mixin Database database,
      @Option(
              names = "--without-cluster",
              description =
                  "Tell no cluster. Use it for a copy that none serves, or if the cluster is down"
                      + " and the former primary is stopped. Otherwise reads can be stale.")
          boolean withoutCluster) {
    if (withoutCluster) {
      database.change(FrontAdmin::releaseWithoutCluster);
    } else {
      Register key = registerOf(target);
      database.change(admin -> admin.release(key, SystemClock.INSTANCE));
    }
    System.out.println("released");
  }

  @Command(description = "Stop fronting a table. The set-up stays.")
  void remove(
      @Mixin Database database,
      @Parameters(paramLabel = "NAME", description = "The name in its keys.") String name) {
    database.change(admin -> admin.remove(name));
    System.out.println("removed");
  }

  @Command(description = "Undo 'setup' once no table is fronted, so the database is as it was.")
  void uninstall(@Mixin Database database) {
    database.change(FrontAdmin::uninstall);
    System.out.println("uninstalled");
  }
}
