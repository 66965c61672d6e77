package dev.rangefence.store;

import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.backup.BackupMessage;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Storage that is not reached through Rangefence's handshake, and so keeps and checks the cluster's
 * id by itself (I1). The id is drawn when the tables are made, and the controllers take it from
 * there. Any thread may call these methods.
 */
public interface ExternalStorage extends Store.Opener {
  /**
   * Makes the first contact, and throws if storage is out of reach or unfit. A node calls it before
   * it opens a store. It blocks for a few seconds at most, unless it has tables to migrate.
   *
   * @param tls whether the node uses TLS, and so wants storage verified and its links encrypted
   */
  void start(boolean tls);

  /** Why this process can make no call, though storage may be well. */
  Optional<String> trouble();

  /**
   * Reads the id that storage has now, whatever {@link #belongTo} was told. The future completes on
   * any thread within a few seconds, and fails only with {@link StoreUnavailable}.
   */
  CompletableFuture<ClusterId> clusterId();

  /** Whether storage is a copy that has its original's id (H12). Like {@link #clusterId}. */
  CompletableFuture<Boolean> isACopy();

  /**
   * Gives a copy the id {@code fresh}, and yields the id that storage then has. It fails like
   * {@link #clusterId}, also if storage does not have the id of {@link #belongTo}.
   */
  CompletableFuture<ClusterId> relabelIfACopy(ClusterId fresh);

  /**
   * Ties the stores that are opened from now on to {@code cluster}. While storage has another id
   * they answer no read and apply no write or install, as if it were unavailable. Until the first
   * call, they are tied to the id that storage had when this process connected.
   */
  void belongTo(ClusterId cluster);

  /** Holds views of all keys, each of one instant. Call the result on {@code loop}. */
  Function<BackupMessage.ToGroup, CompletableFuture<BackupMessage>> views(Loop loop);
}
