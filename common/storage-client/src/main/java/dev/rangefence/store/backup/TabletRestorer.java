package dev.rangefence.store.backup;

import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.TabletRoute;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the steps of one restore to the groups that have inherited lost tablets (G15). Any thread.
 * Each call tries once, may be repeated, and fails with {@link StorageAdminException}.
 */
public final class TabletRestorer implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final Caller<BackupMessage> caller;
  private final Token token;
  private volatile StorageOverview overview = StorageOverview.EMPTY;

  /** {@code token} must be fresh, and held by nobody. The restored keys' versions have it. */
  public TabletRestorer(Network network, Loop loop, Token token) {
    this.caller = new Caller<>(network, BackupMessage.PROTOCOL, loop);
    this.token = token;
  }

  /** Says where the groups' leaders are now. */
  public void follow(StorageOverview latest) {
    overview = latest;
  }

  public CompletableFuture<?> found(TabletRoute tablet) {
    return send(tablet, new BackupMessage.Found(tablet.filledUnder(token)));
  }

  public CompletableFuture<?> fill(TabletRoute tablet, List<Change> records) {
    return send(
        tablet, new BackupMessage.Fill(tablet.filledUnder(token), Version.of(token, 1), records));
  }

  /** Call it only once the tablet is full, and no cache server has a tenure there. */
  public CompletableFuture<?> serve(TabletRoute tablet) {
    return send(tablet, new BackupMessage.Serve(tablet.filledUnder(token)));
  }

  @Override
  public void close() {
    caller.close();
  }

  private CompletableFuture<?> send(TabletRoute tablet, BackupMessage.Restore step) {
    BackupMessage request = new BackupMessage.ToGroup(tablet.group(), 0, step);
    return CompletableFuture.completedFuture(overview)
        .thenApply(known -> ClusterView.leaderOf(tablet.group(), known))
        .thenCompose(leader ->
            ClusterView.answerOf(caller.call(leader, request, TIMEOUT), BackupMessage.Done.class));
  }
}
