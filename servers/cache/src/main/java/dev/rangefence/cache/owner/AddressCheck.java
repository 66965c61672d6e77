package dev.rangefence.cache.owner;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.map.CacheServer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Dials the address that this server advertises, when another claims it too, and sees who answers.
 * Silence proves nothing, since a host need not be able to reach its own outer address. One loop
 * only.
 */
final class AddressCheck implements Receiver<MapRelay.Message> {
  private final Network network;
  private final Loop loop;
  private final CacheServer self;
  private final Consumer<String> onStranger;
  private @Nullable Link<MapRelay.Message> link;

  /** {@code onStranger} hears the name of another server that answers there. */
  AddressCheck(Network network, Loop loop, CacheServer self, Consumer<String> onStranger) {
    this.network = network;
    this.loop = loop;
    this.self = self;
    this.onStranger = onStranger;
  }

  void start() {
    if (link == null) {
      link = network.connect(self.address(), MapRelay.PROTOCOL, loop, this);
    }
  }

  void stop() {
    if (link != null) {
      link.close();
    }
  }

  @Override
  public void onOpen() {
    String name = requireNonNull(link).peer().name();
    stop();
    if (!name.equals(self.name())) {
      onStranger.accept(name);
    }
  }

  @Override
  public void onMessage(long call, MapRelay.Message message) {}

  @Override
  public void onClosed(Closure why) {
    link = null;
  }
}
