package dev.rangefence.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LaneTest {
  private final SimWorld world = new SimWorld(1);
  private final SimProcess cache = world.process("cache-1", Role.CACHE);
  private final SharedLinks links = new SharedLinks(cache).join(cache.loop());
  private final StorageCaller caller = new StorageCaller(links, Lane.protocol(1), cache.loop());
  private final Lane one = new Lane(1, caller, cache.clock());
  private final Lane nine = new Lane(9, caller, cache.clock());
  private final List<String> closed = new ArrayList<>();

  @Test
  void aConnectionIsClosedOnceNoGroupOfItsLaneIsLedThere() {
    LeaderPath first = node("storage-1");
    LeaderPath second = node("storage-2");
    List<Lane> both = List.of(one, nine);
    cache.run(() ->
        cache.loop().every(Duration.ofSeconds(1), () -> both.forEach(it -> it.closeUnused(both))));
    follow(one, first);
    follow(nine, first);

    follow(one, second);
    assertThat(closed).isEmpty();
    follow(nine, second);

    assertThat(closed).containsExactly("storage-1");
  }

  private void follow(Lane lane, LeaderPath leader) {
    cache.run(() -> lane.isOpenTo(leader));
    world.runFor(Duration.ofSeconds(40));
  }

  private LeaderPath node(String name) {
    SimProcess node = world.process(name, Role.STORAGE);
    node.serve(
        Lane.protocol(1),
        List.of(node.loop()),
        link ->
            new Receiver<StorageMessage>() {
              @Override
              public void onMessage(long call, StorageMessage probe) {
                link.send(call, new StorageMessage.Standing(true, 1, List.of()));
              }

              @Override
              public void onClosed(Closure why) {
                closed.add(name);
              }
            });
    return new LeaderPath(node.address(), false);
  }
}
