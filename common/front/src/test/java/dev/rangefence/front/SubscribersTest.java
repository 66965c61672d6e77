package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.postgres.LocalPostgres;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which subscriptions may write a database that is not released (F14). */
final class SubscribersTest extends Stage {
  private static final String HAS_THE_ROW = "3 in (select securable from grants)";
  private static final String IS_WANTED =
      "pg_sequence_last_value('rangefence_front.wanted') # rangefence_front.this_run()"
          + " between 1 and 2^40";

  private LocalPostgres source;

  @BeforeEach
  void publishAndBeReleased() throws Exception {
    source = start(databaseName, 1, "wal_level=logical");
    source.sql("create table grants(securable int); create publication p for table grants");
    cache.succession().visit("127.0.0.1:" + server.port(), Thread::sleep);
    owner.run("truncate grants"); // So that no writer waits for the relay.
  }

  @AfterEach
  void unsubscribe() throws SQLException {
    try (LocalPostgres _ = source) {
      superuser.run("reset all");
      superuser.run("drop subscription s");
    }
  }

  private void subscribe() throws SQLException {
    superuser.run(
        """
        create subscription s connection 'host=127.0.0.1 port=%d dbname=postgres user=rangefence'
        publication p with (copy_data = false)
        """
            .formatted(source.port()));
  }

  private void becomeAnotherRun() throws SQLException {
    owner.run("select setval('rangefence_front.released', 1)");
  }

  private boolean takesARow() throws SQLException {
    source.sql("insert into grants values (3)");
    await(HAS_THE_ROW + " or " + IS_WANTED);
    return superuser.text("select 1 where " + HAS_THE_ROW).isPresent();
  }

  @Test
  void oneThatASuccessorHasInheritedWaits() throws Exception {
    subscribe();
    becomeAnotherRun();
    assertThat(takesARow()).isFalse();
  }

  @Test
  void oneThatIsMadeOnACopyOfTheDiskFillsIt() throws Exception {
    becomeAnotherRun();
    subscribe();
    assertThat(takesARow()).isTrue();
  }

  @Test
  void oneKeepsARetiredDatabaseUpToDate() throws Exception {
    subscribe();
    owner.run("select rangefence_front.retire()");
    assertThat(takesARow()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theUpgradeReleasesASubscriberOnlyIfARelaySitsThere(boolean hasARelay) throws Exception {
    subscribe();
    superuser.run(
        """
        set search_path = rangefence_front;
        drop sequence released, holder, lineage, nominee, nominator, subscribed;
        reset search_path
        """);
    if (!hasARelay) {
      relay.close();
      await("not exists (select from pg_locks where classid = 1380339201)");
    }
    superuser.run(Schemas.guardFor("owner"));
    assertThat(login("owner").sight().takesWrites()).isEqualTo(hasARelay);
  }
}
