package dev.rangefence.gateway;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Spreads the large reads of one thread over the turns of its loop, so that sockets and timers are
 * served between them. A read can be answered from copies, and so need never wait for anything
 * else: a pipeline of them would otherwise hash and unpack all its keys and values in one turn.
 */
final class Turns {
  /** What one turn may hash, which takes a few milliseconds. One piece of work may be larger. */
  static final long BYTES_IN_A_TURN = 4 << 20;

  /** A key costs about as much as this many bytes of a value. */
  private static final int KEY_BYTES = 256;

  /** Work below this never waits. */
  private static final long SMALL_BYTES = 64 << 10;

  private static final CompletableFuture<Boolean> NOW = CompletableFuture.completedFuture(true);

  private record Waiting(long bytes, CompletableFuture<Boolean> turn) {}

  private final Executor nextTurn;
  private final SequencedMap<Conversation, Queue<Waiting>> waiting = new LinkedHashMap<>();
  private boolean asked;
  private long spentBytes;

  /** {@code nextTurn} must run its task only after the loop has looked at its sockets. */
  Turns(Executor nextTurn) {
    this.nextTurn = nextTurn;
  }

  static long costOf(long keys, long bytes) {
    return keys * KEY_BYTES + bytes;
  }

  /** Completes on the loop, once there is room for work of this cost. Connections take turns. */
  CompletableFuture<Boolean> await(Conversation from, long bytes) {
    if (bytes < SMALL_BYTES) {
      return NOW;
    } else if (waiting.isEmpty() && spentBytes < BYTES_IN_A_TURN) {
      spentBytes += bytes;
      return NOW;
    }
    Waiting work = new Waiting(bytes, new CompletableFuture<>());
    waiting.computeIfAbsent(from, _ -> new ArrayDeque<>()).add(work);
    askForATurn();
    return work.turn;
  }

  private void askForATurn() {
    if (!asked && !waiting.isEmpty()) {
      asked = true;
      nextTurn.execute(this::onTurn);
    }
  }

  private void onTurn() {
    spentBytes = 0;
    while (!waiting.isEmpty() && spentBytes < BYTES_IN_A_TURN) {
      var first = waiting.pollFirstEntry();
      Waiting work = first.getValue().remove();
      if (!first.getValue().isEmpty()) {
        waiting.put(first.getKey(), first.getValue());
      }
      spentBytes += work.bytes;
      work.turn.complete(true);
    }
    asked = false;
    askForATurn();
  }
}
