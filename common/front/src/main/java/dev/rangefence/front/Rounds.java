package dev.rangefence.front;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.rangefence.core.link.ClusterId;
import dev.rangefence.front.Posts.Post;
import dev.rangefence.store.FrontedStore.Owners;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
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
  private final ClusterId cluster;
  private final Posts posts = new Posts();

  /** The longest unacknowledged first. */
  private final SequencedMap<Post, CompletableFuture<Void>> drops = new LinkedHashMap<>();

  private Set<Post> waiting = Set.of();
  private int gate;

  Rounds(Session session, Owners owners, ClusterId cluster) {
    this.session = session;
    this.owners = owners;
    this.cluster = cluster;
  }

  /** Returns after one round, or after 200 ms without a writer. */
  void turn() throws SQLException, InterruptedException {
    List<Post> done = toAcknowledge();
    List<Post> seen =
        session.prepared(
            "select * from rangefence_front.turn(?, ?, ?, ?)",
            this::read,
            cluster.random(),
            done.stream().mapToInt(Post::pid).toArray(),
            done.stream().mapToLong(Post::receipt).toArray(),
            gate);
    List<CompletableFuture<Void>> started = new ArrayList<>();
    waiting = Set.copyOf(seen);
    for (Post post : seen) {
      if (!drops.containsKey(post)) {
        started.add(owners.drop(post.keys()));
        drops.put(post, started.getLast());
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

  /** A box holds one receipt, so the writers who share one take turns. */
  private List<Post> toAcknowledge() {
    Map<Integer, Post> byBox = new HashMap<>();
    drops.forEach((post, drop) -> {
      if (drop.state() == Future.State.SUCCESS && waiting.contains(post)) {
        byBox.putIfAbsent(post.box(), post);
      }
    });
    byBox.values().forEach(post -> drops.putLast(post, drops.get(post)));
    return List.copyOf(byBox.values());
  }

  private List<Post> read(PreparedStatement executed) throws SQLException {
    ResultSet row = Session.onlyRow(executed);
    gate = row.getInt("gate");
    return posts.read(
        row.getLong("secret"),
        (Integer[]) row.getArray("pids").getArray(),
        (Long[]) row.getArray("posts").getArray());
  }
}
