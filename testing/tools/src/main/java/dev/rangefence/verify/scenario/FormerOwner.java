package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.LocalNode;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Store;
import dev.rangefence.store.WriteResult;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Sends, again and again, the install and the write of an owner that has since lost its range: the
 * messages of a real tenure, arriving late at every moment there is. Nobody else writes its key, so
 * that one success would show for good.
 */
final class FormerOwner implements AutoCloseable {
  private final Run run;
  private final Key key;
  private final Version original;
  private final RangeInfo tenure;
  private final DirectStore direct;
  private final Map<String, Integer> installs = new ConcurrentSkipListMap<>();
  private final Map<String, Integer> writes = new ConcurrentSkipListMap<>();

  FormerOwner(Run run) {
    this.run = run;
    LocalNode owner = ClusterQueries.largestOwner(run);
    key =
        run.newKeys("former-owner")
            .filter(ClusterQueries.ownedBy(run, owner.name()))
            .findFirst()
            .orElseThrow();
    original = QuietKeys.write(run, key);
    tenure = run.admin().locate(key.position()).join();
    String next =
        run.admin().status().join().servers().stream()
            .filter(server ->
                server.state() == ClusterStatus.State.UP && !server.name().equals(owner.name()))
            .findFirst()
            .orElseThrow()
            .name();
    run.admin().move(key.position(), next).join();

    direct = new DirectStore(run.cluster(), "former-owner");
    direct.repeat(this::attempt);
  }

  private CompletableFuture<?> attempt(Store store) {
    Version late = Version.of(tenure.token(), Version.MAX_SEQUENCE);
    return store
        .install(tenure.interval(), tenure.token(), HolderId.NOBODY)
        .thenAccept(result -> installs.merge(result.getClass().getSimpleName(), 1, Integer::sum))
        .thenCompose(_ -> store.write(key, late, Bytes.utf8("from a former owner")))
        .thenAccept(result -> writes.merge(result.getClass().getSimpleName(), 1, Integer::sum));
  }

  void expectRefused() {
    run.expect(
        "a former owner's late installs and writes are all refused",
        saw(writes, WriteResult.Fenced.class)
            && !saw(installs, InstallResult.Covered.class)
            && !saw(writes, WriteResult.Applied.class),
        "installs " + installs + ", writes " + writes);
    QuietKeys.expectUnchanged(run, "its key", key, original);
  }

  /** Whether an install and a write both arrived while storage had no guards. */
  boolean metLostGuards() {
    return saw(installs, InstallResult.GuardsLost.class)
        && saw(writes, WriteResult.GuardsLost.class);
  }

  private static boolean saw(Map<String, Integer> results, Class<?> kind) {
    return results.containsKey(kind.getSimpleName());
  }

  @Override
  public void close() {
    direct.close();
  }
}
