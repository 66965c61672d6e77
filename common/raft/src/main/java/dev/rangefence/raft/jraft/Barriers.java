package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.EnumOutter.ReadOnlyType;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.LeaderLease;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * G8: gathers a leader's barriers into rounds of ReadIndex, on the machine's loop. A barrier never
 * joins a round that has begun, since that round may have been confirmed before the call.
 *
 * <p>A round goes straight to the peer loop, and not through JRaft's service for reads, which costs
 * a thread's wake-up and then waits for entries that are committed but not applied. Nobody has seen
 * those: only a leader's machine shows anything, and this one led only after it had applied all
 * that earlier leaders did. That holds while the term is the same, so a round checks it.
 */
final class Barriers {
  private static final int MAX_ROUNDS_IN_FLIGHT = 2;

  private final NodeImpl node;
  private final ReadIndexRequest request;
  private final Executor peerLoop;
  private final BooleanSupplier sameTerm;
  private final LeaderLease lease;
  private final Loop loop;
  private final List<Round> inFlight = new ArrayList<>();
  private List<CompletableFuture<Boolean>> waiting = new ArrayList<>();

  /**
   * @param sameTerm whether the node is still in the term in which its machine began to lead
   */
  Barriers(
      NodeImpl node, Loop loop, Executor peerLoop, BooleanSupplier sameTerm, LeaderLease lease) {
    this.lease = lease;
    this.peerLoop = peerLoop;
    this.sameTerm = sameTerm;
    this.node = node;
    this.loop = loop;
    this.request =
        ReadIndexRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(node.getServerId().toString())
            .setReadOnlyOptions(ReadOnlyType.READ_ONLY_SAFE)
            .build();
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
      peerLoop.execute(() -> node.handleReadIndexRequest(request, round));
    }
  }

  private final class Round extends RpcResponseClosureAdapter<ReadIndexResponse> {
    private final List<CompletableFuture<Boolean>> barriers;
    private final LeaderLease.Start start = lease.start();

    Round(List<CompletableFuture<Boolean>> barriers) {
      this.barriers = barriers;
    }

    @Override
    public void run(Status status) {
      boolean confirmed = status.isOk() && getResponse().getSuccess();
      // Until the swap is committed, the old voters can elect another leader by themselves.
      boolean tooEarly = confirmed && Swaps.isUnderWay(node);
      loop.execute(() -> {
        if (inFlight.remove(this)) {
          if (tooEarly) {
            waiting.addAll(barriers);
            startRound();
            return;
          }
          startRound();
          boolean leads = confirmed && sameTerm.getAsBoolean();
          if (leads) {
            lease.prove(start);
          }
          barriers.forEach(barrier -> barrier.complete(leads));
        }
      });
    }
  }
}
