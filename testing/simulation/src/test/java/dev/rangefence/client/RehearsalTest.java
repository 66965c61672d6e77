package dev.rangefence.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.session.StandIn;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  /** A failure only ends a rehearsal, so nothing else shows that the two sides no longer fit. */
  @Test
  void runsToItsEndAgainstAStandInAndTakesEveryWayToAnAnswer() {
    SimWorld world = new SimWorld(1);
    SimProcess server = world.process("a", Role.CACHE);
    server.serve(CacheMessage.REHEARSAL, List.of(server.loop()), StandIn::new);
    SimProcess app = world.process("app", Role.CLIENT);
    List<Address> servers = List.of(SimWorld.addressOf("a"));
    RangefenceClient scratch =
        RangefenceClient.builder(servers)
            .loop(app.loop())
            .network(Rehearsal.toStandIns(app, servers, 0))
            .copyMemoryBytes(2 << 20)
            .build();

    world.await(Rehearsal.start(scratch, app.loop()));

    ClientStats stats = scratch.stats();
    assertThat(stats.queries()).isGreaterThan(5400);
    assertThat(List.of(stats.local(), stats.revalidated(), stats.recalls(), stats.secondRounds()))
        .allMatch(count -> count > 10);
  }
}
