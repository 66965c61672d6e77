package dev.rangefence.front;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.rangefence.core.Key;
import dev.rangefence.store.FrontedStore.Owners;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/**
 * The relay's work in one session (F3, F4). A round takes all the writers that wait, has their keys
 * dropped, and wakes them together, in one call to the database. Those who come meanwhile make up
 * the next round. A ticket is acknowledged only in the session that saw it.
 */
final class Rounds {
  /**
   * A drop that takes longer keeps only the writers of that owner's keys waiting, for a later
   * round.
   */
  private static final long PATIENCE_MILLIS = 5;

  private final Session session;
  private final Owners owners;
  private final Posts posts;

  /** By twin. */
  private final Map<Long, CompletableFuture<Void>> drops = new HashMap<>();

  private final Set<Long> locked = new HashSet<>();
  private final Set<Long> waiting = new HashSet<>();
  private int gate;
  private boolean hasBell;

  Rounds(Session session, Owners owners, long secret) {
    this.session = session;
    this.owners = owners;
    this.posts = new Posts(secret);
  }

  /** Returns after one round, or after 200 ms without a writer. */
  void turn() throws SQLException, InterruptedException {
    List<Posts.Post> seen =
        session.query(
            "select * from rangefence_front.turn(?, ?, ?, ?)",
            this::read,
            toAcknowledge(),
            takeSpent(),
            gate,
            hasBell);
    waiting.clear();
    seen.forEach(post -> waiting.add(post.twin()));
    List<Posts.Post> fresh = seen.stream().filter(post -> !drops.containsKey(post.twin())).toList();
    Map<Key, CompletableFuture<Void>> started =
        owners.drop(fresh.stream().flatMap(post -> post.keys().stream()).toList());
    fresh.forEach(post -> drops.put(post.twin(), allOf(post.keys().stream().map(started::get))));
    drops.entrySet().removeIf(drop -> drop.getValue().isDone() && !waiting.contains(drop.getKey()));
    try {
      allOf(started.values().stream()).get(PATIENCE_MILLIS, MILLISECONDS);
    } catch (TimeoutException | ExecutionException late) {
      // Only the drops that have succeeded are acknowledged.
    }
  }

  private static CompletableFuture<Void> allOf(Stream<CompletableFuture<Void>> drops) {
    return CompletableFuture.allOf(drops.toArray(CompletableFuture[]::new));
  }

  private long[] toAcknowledge() {
    return drops.entrySet().stream()
        .filter(drop -> drop.getValue().state() == Future.State.SUCCESS)
        .mapToLong(Map.Entry::getKey)
        .filter(twin -> waiting.contains(twin) && !locked.contains(twin))
        .toArray();
  }

  private long[] takeSpent() {
    long[] spent =
        locked.stream().filter(twin -> !waiting.contains(twin)).mapToLong(twin -> twin).toArray();
    locked.retainAll(waiting);
    return spent;
  }

  private List<Posts.Post> read(PreparedStatement executed) throws SQLException {
    ResultSet row = Session.onlyRow(executed);
    gate = row.getInt("gate");
    hasBell = row.getBoolean("has_bell");
    locked.addAll(List.of((Long[]) row.getArray("locked").getArray()));
    return posts.read(
        (Integer[]) row.getArray("pids").getArray(), (Long[]) row.getArray("posts").getArray());
  }
}
