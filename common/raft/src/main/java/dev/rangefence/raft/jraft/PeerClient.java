package dev.rangefence.raft.jraft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Hands a JRaft node's requests to its {@link Gate}. Every peer counts as connected, since JRaft
 * would otherwise dial it while holding its lock.
 */
final class PeerClient implements RpcClient {
  /** JRaft makes its client itself, and these options are all that it passes on. */
  static final class Options extends NodeOptions {
    private final Gate gate;
    private final int leaderPatienceMs;

    Options(Gate gate, Duration leaderPatience) {
      this.leaderPatienceMs = (int) leaderPatience.toMillis();
      this.gate = gate;
    }

    /**
     * How long a leader bears a silent majority. No read relies on it, and stepping down for a
     * follower that is merely slow turns a pause into an election.
     */
    @Override
    public int getLeaderLeaseTimeoutMs() {
      return leaderPatienceMs;
    }
  }

  private @Nullable Gate gate;

  @Override
  public boolean init(RpcOptions options) {
    gate = ((Options) options).gate;
    return true;
  }

  @Override
  public void invokeAsync(
      Endpoint to, Object request, InvokeContext context, InvokeCallback callback, long timeoutMs) {
    requireNonNull(gate)
        .send(to.getIp(), (Message) request, Duration.ofMillis(timeoutMs), callback);
  }

  @Override
  public Object invokeSync(Endpoint to, Object request, InvokeContext context, long timeoutMs) {
    throw new UnsupportedOperationException("JRaft only uses this to dial a peer");
  }

  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return true;
  }

  @Override
  public void closeConnection(Endpoint endpoint) {}

  @Override
  public void registerConnectEventListener(ReplicatorGroup replicators) {}

  @Override
  public void shutdown() {}
}
