package dev.rangefence.bench.groups;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A company's catalogs, and the right answer to every question about them. Ten catalogs have 20
 * namespaces each, which share the tables. A user is in four of 900 teams, a team in one of 90
 * departments, and a department in one of nine divisions. A table has grants to two teams or
 * departments, and a namespace to one division. The auditor has a grant on every catalog.
 */
final class Realm {
  static final int CATALOGS = 10;
  static final int NAMESPACES = 200;
  static final int AUDITOR = 9999;

  private static final int GROUPS = 1000;
  private static final int FIRST_DEPARTMENT = 10;
  private static final int FIRST_TEAM = 100;
  private static final int COLUMNS = 44;
  private static final int SHAPES = 97;

  // Ids of each kind begin here. Those of catalogs begin at 1.
  private static final int NAMESPACE_IDS = 100;
  private static final int GROUP_IDS = 1000;
  private static final int USER_IDS = 10_000;
  static final int TABLE_IDS = 10_000_000;

  /** A catalog is in catalog 0, under parent 0. */
  record Entity(int id, int catalog, int parent, String name, String properties) {}

  record Grant(int catalog, int securable, int grantee) {}

  record Membership(int member, int group) {}

  /** May this user load this table? */
  record Question(int user, String catalog, String namespace, String table) {}

  private final int[][] teamsOfUser;
  private final int[][] granteesOfTable;
  private final int[] granteeOfNamespace;
  private final List<String> shapes = IntStream.range(0, SHAPES).mapToObj(Realm::columns).toList();

  Realm(int users, int tables, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    teamsOfUser = new int[users][];
    granteesOfTable = new int[tables][];
    Arrays.setAll(teamsOfUser, _ -> random.ints(FIRST_TEAM, GROUPS).distinct().limit(4).toArray());
    Arrays.setAll(
        granteesOfTable, _ -> random.ints(FIRST_DEPARTMENT, GROUPS).distinct().limit(2).toArray());
    granteeOfNamespace = random.ints(NAMESPACES, 1, FIRST_DEPARTMENT).toArray();
  }

  private static String columns(int shape) {
    return IntStream.range(0, COLUMNS)
        .mapToObj(column -> "{\"name\":\"col_" + column + "_" + shape + "\",\"type\":\"string\"}")
        .collect(Collectors.joining(", ", "[", "]"));
  }

  int users() {
    return teamsOfUser.length;
  }

  int tables() {
    return granteesOfTable.length;
  }

  private static int namespaceOf(int table) {
    return table % NAMESPACES;
  }

  private static int catalogOf(int namespace) {
    return 1 + namespace % CATALOGS;
  }

  Question question(int user, int table) {
    int namespace = namespaceOf(table);
    return new Question(USER_IDS + user, "c" + catalogOf(namespace), "n" + namespace, "t" + table);
  }

  String properties(int table) {
    return table + shapes.get(table % SHAPES);
  }

  /** The membership that a user leaves and joins again. */
  Membership firstTeamOf(int user) {
    return new Membership(USER_IDS + user, GROUP_IDS + teamsOfUser[user][0]);
  }

  /** A membership that changes no answer. */
  Membership inGroupWithNoGrants(int user) {
    return new Membership(USER_IDS + user, GROUP_IDS);
  }

  boolean allows(int user, boolean inFirstTeam, int table) {
    int[] grantees = granteesOfTable[table];
    for (int i = inFirstTeam ? 0 : 1; i < teamsOfUser[user].length; i++) {
      for (int group = teamsOfUser[user][i]; group > 0; group = parentOf(group)) {
        if (group == grantees[0]
            || group == grantees[1]
            || group == granteeOfNamespace[namespaceOf(table)]) {
          return true;
        }
      }
    }
    return false;
  }

  private static int parentOf(int group) {
    return group / 10;
  }

  Set<String> allTableIds() {
    Set<String> ids = new HashSet<>();
    IntStream.range(0, tables()).forEach(table -> ids.add(Integer.toString(TABLE_IDS + table)));
    return ids;
  }

  List<Entity> entities() {
    List<Entity> all = new ArrayList<>();
    for (int catalog = 1; catalog <= CATALOGS; catalog++) {
      all.add(new Entity(catalog, 0, 0, "c" + catalog, ""));
    }
    for (int space = 0; space < NAMESPACES; space++) {
      all.add(
          new Entity(NAMESPACE_IDS + space, catalogOf(space), catalogOf(space), "n" + space, ""));
    }
    for (int table = 0; table < tables(); table++) {
      int space = namespaceOf(table);
      all.add(
          new Entity(
              TABLE_IDS + table,
              catalogOf(space),
              NAMESPACE_IDS + space,
              "t" + table,
              properties(table)));
    }
    return all;
  }

  List<Grant> grants() {
    List<Grant> all = new ArrayList<>();
    for (int catalog = 1; catalog <= CATALOGS; catalog++) {
      all.add(new Grant(catalog, catalog, AUDITOR));
    }
    for (int space = 0; space < NAMESPACES; space++) {
      all.add(
          new Grant(
              catalogOf(space), NAMESPACE_IDS + space, GROUP_IDS + granteeOfNamespace[space]));
    }
    for (int table = 0; table < tables(); table++) {
      for (int group : granteesOfTable[table]) {
        all.add(new Grant(catalogOf(namespaceOf(table)), TABLE_IDS + table, GROUP_IDS + group));
      }
    }
    return all;
  }

  List<Membership> memberships() {
    List<Membership> all = new ArrayList<>();
    for (int group = FIRST_DEPARTMENT; group < GROUPS; group++) {
      all.add(new Membership(GROUP_IDS + group, GROUP_IDS + parentOf(group)));
    }
    for (int user = 0; user < users(); user++) {
      for (int team : teamsOfUser[user]) {
        all.add(new Membership(USER_IDS + user, GROUP_IDS + team));
      }
    }
    return all;
  }
}
