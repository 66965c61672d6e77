package dev.rangefence.cache;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.testkit.SimProcess;
import java.time.Duration;
import java.util.List;

/** Opens the cache's own stage to the tests of linked mode: one server that owns every key. */
public abstract class OwningServer extends Story {
  protected final Cache server() {
    return a.cache();
  }

  protected final Loop newLoop() {
    return world.process("application", Role.CLIENT).loop();
  }

  protected final RangefenceClient newClient() {
    SimProcess process = world.process("caller", Role.CLIENT);
    return RangefenceClient.builder(List.of(a.identity().address()))
        .loop(process.loop())
        .network(process)
        .build();
  }

  protected final void disown(Key key) {
    a.owner().disown(key.position());
  }

  /** The write stays on its way to storage until {@link #commitWrites}. */
  protected final void beginWrite(String key, String value) {
    storage.holdWrites();
    var _ = client.put(key, value);
    settle();
  }

  protected final void commitWrites() {
    storage.releaseWrites();
    settle();
  }

  protected final void pauseServer() {
    world.processes().stream().filter(it -> it.name().equals("a")).forEach(SimProcess::pause);
  }

  protected final void pass(Duration time) {
    world.runFor(time);
  }

  protected final void write(String key, String value) {
    committed(client.put(key, value));
    settle();
  }

  protected final void letTheLeaseLapse() {
    a.owner().setLeaseLeft(Duration.ZERO);
  }

  protected final void moveEverythingAway() {
    move(a, b);
  }
}
