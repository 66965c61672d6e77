package dev.rangefence.store;

import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

final class MemoryStorageTest extends StoreContract {
  private final SimWorld world = new SimWorld(1);
  private final SimProcess process = world.process("cache-1", Role.CACHE);
  private final MemoryStorage storage = new MemoryStorage();
  private final Store store = storage.open(process.loop());

  @Override
  protected <T> T await(Function<Store, CompletableFuture<T>> call) {
    return world.await(process.call(() -> call.apply(store)));
  }

  @Override
  protected void dropGuards() {
    storage.dropGuards();
  }
}
