package dev.rangefence.front;

import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.FrontedStore.Owners;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One session's tries to become the relay. It takes a free seat, or that of a relay which cannot
 * reach every server, if this one can. That relay's session ends, as if its server had died.
 */
final class Seat {
  private static final String CUT_OFF_RELAY =
      "from rangefence_front.relay where pid = rangefence_front.relay_pid() and trouble like '%"
          + Owners.TAKES_NO_DROPS
          + "'";

  /** Another cluster's relay is left alone. */
  private static final String IS_CUT_OFF =
      "select 1 " + CUT_OFF_RELAY + " and rangefence_front.opened('cluster') = ?";

  /** The lock lasts until this session sits, so no other server that is cut off slips in. */
  private static final String REPLACE =
      """
      do $$ begin
        lock table rangefence_front.seat_lock in share update exclusive mode;
        perform pg_terminate_backend(pid, 400::bigint) %s;
      end $$;
      select rangefence_front.sit(?)
      """
          .formatted(CUT_OFF_RELAY);

  private final Session session;
  private final Owners owners;

  /** Asked for after the relay was seen to be cut off. */
  private @Nullable CompletableFuture<Optional<String>> ownTrouble;

  Seat(Session session, Owners owners) {
    this.session = session;
    this.owners = owners;
  }

  /** Whether this session is now the relay. */
  boolean take(ClusterId cluster) throws SQLException {
    return session.text("select 1 where rangefence_front.sit(?)", owners.name()).isPresent()
        || (wouldDoBetter(cluster)
            && session.query(
                REPLACE,
                executed -> executed.getMoreResults() && Session.onlyRow(executed).getBoolean(1),
                owners.name()));
  }

  private boolean wouldDoBetter(ClusterId cluster) throws SQLException {
    CompletableFuture<Optional<String>> asked = ownTrouble;
    ownTrouble = null;
    if (session.text(IS_CUT_OFF, cluster.random()).isEmpty()) {
      return false;
    } else if (asked != null && asked.isDone()) {
      return asked.resultNow().isEmpty();
    }
    ownTrouble = asked == null ? owners.trouble() : asked;
    return false;
  }
}
