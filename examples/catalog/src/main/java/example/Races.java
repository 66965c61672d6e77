package example;

import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Loops;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Races a catalog's operations from two clients, and counts what no order of them could give. */
public final class Races {
  private static final int ROUNDS = 100;

  /** More than one batch can delete. */
  private static final int MANY_GRANTS = 1030;

  private final ExecutorService threads;
  private final RangefenceClient client;
  private final String name = "races-" + UUID.randomUUID();
  private final Catalog one;
  private final Catalog other;
  private final Groups groups;
  private final Groups othersGroups;
  private int anomalies;

  private Races(ExecutorService threads, RangefenceClient first, RangefenceClient second) {
    this.threads = threads;
    this.client = first;
    this.one = new Catalog(first, name);
    this.other = new Catalog(second, name);
    this.groups = new Groups(first);
    this.othersGroups = new Groups(second);
  }

  public static void main(String[] args) throws Exception {
    if (args.length != 1) {
      System.err.println("usage: Races HOST:PORT[,...]  (cache servers, from 'rangefence status')");
      System.exit(2);
    }
    ExecutorService threads = Executors.newCachedThreadPool();
    Races races;
    try (RangefenceClient first = RangefenceClient.builder(args[0]).build();
        RangefenceClient second = RangefenceClient.builder(args[0]).build()) {
      races = new Races(threads, first, second);
      races.createTableAgainstDropSchema();
      races.grantAgainstDropTable();
      races.renameAgainstList();
      races.lateGrantAgainstRevoke();
      races.dropTableWithManyGrants();
      races.readableByDuringDropTable();
      races.joinAgainstLeave();
      races.leaveAndGrantAgainstMayRead(args[0]);
    } finally {
      threads.shutdownNow();
    }
    if (races.anomalies > 0) {
      System.exit(1);
    }
  }

  private void createTableAgainstDropSchema() throws Exception {
    int wrong = 0;
    for (int round = 0; round < ROUNDS; round++) {
      String schema = "s" + round;
      one.createSchema(schema);
      Future<Boolean> created = threads.submit(() -> one.createTable(schema, "t"));
      Future<Boolean> dropped = threads.submit(() -> other.dropSchema(schema));
      wrong += created.get().equals(dropped.get()) ? 1 : 0;
    }
    report("of create table and drop schema, both or neither succeeded", wrong, ROUNDS);
  }

  private void grantAgainstDropTable() throws Exception {
    one.createSchema("drops");
    for (int round = 0; round < ROUNDS; round++) {
      one.createTable("drops", "t");
      Version seen = other.tableVersion("drops", "t");
      Future<Boolean> granted = threads.submit(() -> other.grant("drops", "t", "staff", seen));
      boolean dropped = one.dropTable("drops", "t");
      granted.get();
      if (!dropped) {
        one.dropTable("drops", "t");
      }
    }
    int orphans = client.list(Prefix.of("{" + name + "}/grant/")).keys().size();
    report("a grant outlived its table", orphans, ROUNDS);
  }

  private void lateGrantAgainstRevoke() throws Exception {
    String eve = "eve-" + name;
    one.createSchema("late");
    one.createTable("late", "t");
    Version table = one.tableVersion("late", "t");
    Version user = groups.versionOf(eve);
    other.revoke("late", "t", "staff");
    othersGroups.leave(eve, "staff");
    int wrong = one.grant("late", "t", "staff", table) ? 1 : 0;
    wrong += groups.join(eve, "staff", user) ? 1 : 0;
    report("a delayed grant or join undid a revocation", wrong, 2);
  }

  private void dropTableWithManyGrants() throws Exception {
    one.createSchema("many");
    one.createTable("many", "t");
    Version seen = one.tableVersion("many", "t");
    for (int group = 0; group < MANY_GRANTS; group++) {
      one.grant("many", "t", "g" + group, seen);
    }
    boolean dropped = one.dropTable("many", "t");
    boolean clean = client.list(Prefix.of("{" + name + "}/grant/")).keys().isEmpty();
    report("a table with many grants was not dropped whole", dropped && clean ? 0 : 1, 1);
  }

  /** Looks before each call that the drop makes, since its process could die at any of them. */
  private void readableByDuringDropTable() throws Exception {
    String eve = "eve-" + name;
    String team = "team-" + name;
    groups.join(eve, team, groups.versionOf(eve));
    one.createSchema("old");
    one.createTable("old", "t");
    one.grant("old", "t", team, one.tableVersion("old", "t"));
    List<Boolean> agreed = new ArrayList<>();
    InvocationHandler look =
        (proxy, method, arguments) -> {
          agreed.add(other.readableBy(eve).size() == other.listTables("old").size());
          return method.invoke(client, arguments);
        };
    Class<?>[] type = {RangefenceClient.class};
    var watched = (RangefenceClient) Proxy.newProxyInstance(type[0].getClassLoader(), type, look);
    new Catalog(watched, name).dropTable("old", "t");
    report("a dropped table was readable", Collections.frequency(agreed, false), agreed.size());
  }

  private void joinAgainstLeave() throws Exception {
    String joe = "joe-" + name;
    String club = "club-" + name;
    int wrong = 0;
    for (int round = 0; round < ROUNDS; round++) {
      Future<Boolean> joined =
          threads.submit(() -> {
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(5_000_000));
            return othersGroups.join(joe, club, othersGroups.versionOf(joe));
          });
      groups.leave(joe, club);
      joined.get();
      boolean isIn = client.snapshot(view -> Groups.above(view, joe)).contains(club);
      wrong += isIn == groups.membersOf(club).contains(joe) ? 0 : 1;
    }
    report("a member was missing from the group's list", wrong, ROUNDS);
  }

  private void renameAgainstList() throws Exception {
    one.createSchema("renames");
    one.createTable("renames", "a");
    watch(
        "a listing had both names of a table, or neither",
        () -> one.renameTable("renames", "a", "b") && one.renameTable("renames", "b", "a"),
        () -> other.listTables("renames").size() == 1);
  }

  /** Ada is never in her group while it has a grant. Bob's group is in one that always has. */
  private void leaveAndGrantAgainstMayRead(String seeds) throws Exception {
    String ada = "ada-" + name;
    String bob = "bob-" + name;
    one.createSchema("hr");
    one.createTable("hr", "pay");
    one.grant("hr", "pay", "payroll", one.tableVersion("hr", "pay"));
    String clerks = "clerks-" + name;
    groups.join(bob, clerks, groups.versionOf(bob));
    groups.join(clerks, "payroll", groups.versionOf(clerks));
    try (Loops loops = new Loops("reader", 1)) {
      Loop loop = loops.next();
      try (RangefenceClient slow =
          RangefenceClient.builder(seeds).loop(loop).copies(Copies.NONE).build()) {
        Catalog reader = new Catalog(slow, name);
        watch(
            "Ada could read the table, or Bob could not",
            () -> {
              groups.join(ada, "staff", groups.versionOf(ada));
              groups.leave(ada, "staff");
              return one.grant("hr", "pay", "staff", one.tableVersion("hr", "pay"))
                  && one.revoke("hr", "pay", "staff");
            },
            () -> {
              stallSoon(loop);
              return !reader.mayRead(ada, "hr", "pay")
                  && reader.mayRead(bob, "hr", "pay")
                  && other.readableBy(ada).isEmpty()
                  && other.readableBy(bob).size() == 1;
            });
      }
    }
  }

  /**
   * Stops a client for a while, as a garbage collector might, so that commits fit between steps.
   */
  private void stallSoon(Loop loop) {
    threads.execute(() -> {
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(1_000_000));
      loop.execute(() -> LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(20_000_000)));
    });
  }

  /** Asks {@code holds} over and over, for as long as it takes to make all rounds of a change. */
  private void watch(String anomaly, Callable<Boolean> change, BooleanSupplier holds)
      throws Exception {
    Future<Void> changes =
        threads.submit(() -> {
          for (int round = 0; round < ROUNDS; round++) {
            if (!change.call()) {
              throw new IllegalStateException("a change with no rival met a conflict");
            }
          }
          return null;
        });
    int looks = 0;
    int wrong = 0;
    do {
      looks++;
      wrong += holds.getAsBoolean() ? 0 : 1;
    } while (!changes.isDone());
    changes.get();
    report(anomaly, wrong, looks);
  }

  private void report(String anomaly, int times, int tries) {
    System.out.println(times + " times in " + tries + ": " + anomaly);
    anomalies += times;
  }
}
