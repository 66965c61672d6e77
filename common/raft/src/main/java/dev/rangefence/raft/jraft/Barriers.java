package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import dev.rangefence.core.time.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * G8: gathers a leader's barriers into rounds of ReadIndex, on the machine's loop. A barrier never
 * joins a round that has begun, since that round may have been confirmed before the call.
 */
final class Barriers {
  private static final int MAX_ROUNDS_IN_FLIGHT = 2;
  private static final byte[] NO_CONTEXT = {};

  private final Node node;
  private final Loop loop;
  private final List<Round> inFlight = new ArrayList<>();
  private List<CompletableFuture<Boolean>> waiting = new ArrayList<>();

  Barriers(Node node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  CompletableFuture<Boolean> join() {
    CompletableFuture<Boolean> barrier = new CompletableFuture<>();
    waiting.add(barrier);
    if (waiting.size() == 1) {
      loop.execute(this::startRound);
    }
    return barrier;
  }

  void failAll() {
    List<CompletableFuture<Boolean>> all = waiting;
    waiting = new ArrayList<>();
    inFlight.forEach(round -> all.addAll(round.barriers));
    inFlight.clear();
    all.forEach(barrier -> barrier.complete(false));
  }

  private void startRound() {
    if (!waiting.isEmpty() && inFlight.size() < MAX_ROUNDS_IN_FLIGHT) {
      Round round = new Round(waiting);
      waiting = new ArrayList<>();
      inFlight.add(round);
      node.readIndex(ReadOnlyOption.ReadOnlySafe, NO_CONTEXT, round);
    }
  }

  private final class Round extends ReadIndexClosure {
    private final List<CompletableFuture<Boolean>> barriers;

    Round(List<CompletableFuture<Boolean>> barriers) {
      super(-1); // It needs no timer of its own: its heartbeats have one.
      this.barriers = barriers;
    }

    /** By now the entries up to {@code index} are queued on the loop, so this follows them. */
    @Override
    public void run(Status status, long index, byte[] context) {
      loop.execute(() -> {
        if (inFlight.remove(this)) {
          startRound();
          barriers.forEach(barrier -> barrier.complete(status.isOk()));
        }
      });
    }
  }
}
