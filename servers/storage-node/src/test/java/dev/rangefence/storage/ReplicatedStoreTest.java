package dev.rangefence.storage;

import dev.rangefence.core.Token;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import dev.rangefence.store.StoreContract;
import dev.rangefence.store.directory.TabletInfo;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

final class ReplicatedStoreTest extends StoreContract {
  private SimStorage storage;

  @BeforeEach
  void start(@TempDir Path folder) {
    storage = new SimStorage(1, folder).up();
  }

  @Override
  protected <T> T await(Function<Store, CompletableFuture<T>> call) {
    return storage.await(call);
  }

  @Override
  protected void dropGuards() {
    storage.world.await(storage.admin.dropGuards(true));
    // A tablet puts every install off until it has a floor again.
    for (TabletInfo tablet : storage.overview().tablets()) {
      await(store -> store.install(tablet.route().bounds(), Token.NONE, HolderId.NOBODY));
    }
  }
}
