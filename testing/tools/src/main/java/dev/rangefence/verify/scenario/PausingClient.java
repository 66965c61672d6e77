package dev.rangefence.verify.scenario;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Request;
import dev.rangefence.verify.history.Values;
import java.nio.file.Path;

/**
 * The real client, in a {@link ChildProcess} that stops once a write is routed and about to be
 * sent.
 */
final class PausingClient {
  private PausingClient() {}

  static void main(String[] arguments) {
    Key key = Key.of(arguments[1]);
    try (LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
        RangefenceClient client =
            cluster.clientBuilder().network(new Gated(cluster.access().network())).build()) {
      long value = Long.parseLong(IO.readln());
      client.get(key); // Opens the link to the owner.
      WriteOutcome outcome =
          client.write(key, Values.make(key, value, 0), Condition.always()).join();
      IO.println(outcome.getClass().getSimpleName());
      IO.readln();
    }
  }

  private record Gated(Network real) implements Network {
    @Override
    public Affiliation affiliation() {
      return real.affiliation();
    }

    @Override
    public <M> Link<M> connect(Address to, Protocol<M> protocol, Loop loop, Receiver<M> receiver) {
      return PausePoint.before(
          Link.class,
          real.connect(to, protocol, loop, receiver),
          "send",
          Request.Write.class::isInstance);
    }
  }
}
