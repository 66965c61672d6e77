package dev.rangefence.front;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.rangefence.store.FrontedStore.Owners;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/**
 * The relay's work in one session (F3, F4). A round takes all the writers that wait, has their keys
 * dropped, and wakes them together, in one call to the database. Those who come meanwhile make up
 * the next round. A ticket is acknowledged only in the session that saw it.
 */
final class Rounds {
  /** A drop that takes longer keeps only its own writer waiting, for a later round. */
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
    List<CompletableFuture<Void>> started = new ArrayList<>();
    waiting.clear();
    for (Posts.Post post : seen) {
      waiting.add(post.twin());
      if (!drops.containsKey(post.twin())) {
        started.add(owners.drop(post.keys()));
        drops.put(post.twin(), started.getLast());
      }
    }
    drops.entrySet().removeIf(drop -> drop.getValue().isDone() && !waiting.contains(drop.getKey()));
    try {
      CompletableFuture.allOf(started.toArray(CompletableFuture[]::new))
          .get(PATIENCE_MILLIS, MILLISECONDS);
    } catch (TimeoutException | ExecutionException late) {
      // Only the drops that have succeeded are acknowledged.
    }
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
