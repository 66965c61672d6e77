package dev.rangefence.verify.front;

import dev.rangefence.core.Key;
import dev.rangefence.front.FrontAdmin;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The table under test. Each id has two rows, which every transaction gives the same new number.
 * Pgbench writes the busy pairs all the time. Clients lease the others, which pgbench or psql
 * writes now and then. Those from 1000 on lie in a partition that comes and goes.
 */
final class Pairs {
  static final String NAME = "pairs";

  /** Above any number that the row has had, on any server. */
  static final String NEXT = "greatest(n + 1, (extract(epoch from now()) * 1e6)::bigint)";

  static final int BUSY = 24;
  static final int FIRST_QUIET = 32;
  static final int READ_IN_MAIN = 40;
  static final String QUIET = "id >= %d and id < %d".formatted(FIRST_QUIET, READ_IN_MAIN);

  /** {@code lives} is unlogged, so a crash empties it. */
  static final String SCHEMA =
      """
      create table pairs(id int, side int, n bigint not null, primary key (id, side)) partition by range (id);
      create table pairs_main partition of pairs for values from (0) to (1000);
      create table pairs_spare partition of pairs for values from (1000) to (5000);
      insert into pairs select id, side, 0 from generate_series(0, 4999) id, generate_series(0, 1) side;
      create unlogged table lives as select now() since
      """;

  private static final int FIRST_DETACHABLE = 1000;

  private Pairs() {}

  static void front(FrontAdmin admin) {
    admin.add(NAME, "pairs", List.of("id", "side"), List.of("n"));
  }

  static int toRead(RandomGenerator random) {
    return switch (random.nextInt(8)) {
      case 0, 1 -> 0;
      case 2 -> FIRST_DETACHABLE + 500 * random.nextInt(8);
      default -> random.nextInt(READ_IN_MAIN);
    };
  }

  static boolean isDetachable(int pair) {
    return pair >= FIRST_DETACHABLE;
  }

  static List<Key> keysOf(int pair) {
    return List.of(Key.of("sql/pairs/" + pair + "/0"), Key.of("sql/pairs/" + pair + "/1"));
  }

  /** Two statements. Side 0 comes first in every transaction, so that none deadlocks. */
  static String update(String where) {
    return """
    update pairs set n = %s where side = 0 and %s;
    update pairs p set n = (select n from pairs where id = p.id and side = 0) where side = 1 and %<s;
    """
        .formatted(NEXT, where);
  }
}
