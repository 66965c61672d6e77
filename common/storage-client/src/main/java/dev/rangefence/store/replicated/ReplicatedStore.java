package dev.rangefence.store.replicated;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Gatherers.windowFixed;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Page;
import dev.rangefence.store.Store;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.directory.Directory;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.replicated.StorageMessage.Elsewhere;
import dev.rangefence.store.replicated.StorageMessage.Found;
import dev.rangefence.store.replicated.StorageMessage.Install;
import dev.rangefence.store.replicated.StorageMessage.Installed;
import dev.rangefence.store.replicated.StorageMessage.Read;
import dev.rangefence.store.replicated.StorageMessage.ReadVersions;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Scan;
import dev.rangefence.store.replicated.StorageMessage.Scanned;
import dev.rangefence.store.replicated.StorageMessage.Shed;
import dev.rangefence.store.replicated.StorageMessage.Versions;
import dev.rangefence.store.replicated.StorageMessage.Write;
import dev.rangefence.store.replicated.StorageMessage.Written;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link Store} on Rangefence's own storage nodes. */
public final class ReplicatedStore implements Store {
  /** How often keys are sorted into groups again, because tablets moved under one call. */
  private static final int MAX_REGROUPINGS = 4;

  private final Loop loop;
  private final GroupRouter router;

  private ReplicatedStore(Network network, Loop loop, List<Address> controllers) {
    this.loop = loop;
    this.router = new GroupRouter(network, loop, controllers);
  }

  /** Any one of {@code controllers} is enough to find storage, and none is needed after that. */
  public static Opener opener(Network network, List<Address> controllers) {
    return loop -> {
      ReplicatedStore store = new ReplicatedStore(network, loop, controllers);
      loop.execute(() -> store.router.routes.doubt(Long.MIN_VALUE));
      return store;
    };
  }

  @Override
  public CompletableFuture<Stored> read(Key key) {
    return router
        .send(key.position(), new Read(key))
        .thenApply(reply -> expect(Found.class, reply).stored());
  }

  @Override
  public CompletableFuture<List<Version>> versions(List<Key> keys) {
    Map<Key, Version> found = new HashMap<>();
    return gather(keys, found, MAX_REGROUPINGS)
        .thenApply(_ -> keys.stream().map(key -> requireNonNull(found.get(key))).toList());
  }

  private CompletableFuture<Void> gather(List<Key> keys, Map<Key, Version> found, int regroupings) {
    Map<Integer, List<Key>> byGroup = new TreeMap<>();
    for (Key key : keys) {
      TabletRoute route = router.routes.directory.at(key.position());
      byGroup.computeIfAbsent(route == null ? -1 : route.group(), _ -> new ArrayList<>()).add(key);
    }
    CompletableFuture<Void> notInsideTheCall = new CompletableFuture<>();
    loop.execute(() -> notInsideTheCall.complete(null));
    return CompletableFuture.allOf(
        Stream.concat(
                Stream.of(notInsideTheCall),
                byGroup.values().stream()
                    .flatMap(all -> all.stream().gather(windowFixed(Limits.MAX_KEYS_PER_READ)))
                    .map(part -> askGroup(part, found, regroupings)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> askGroup(
      List<Key> keys, Map<Key, Version> found, int regroupings) {
    return router
        .send(keys.getFirst().position(), new ReadVersions(keys))
        .thenCompose(reply -> {
          if (reply instanceof Elsewhere && regroupings > 0) {
            return gather(keys, found, regroupings - 1);
          }
          List<Version> versions = expect(Versions.class, reply).versions();
          for (int i = 0; i < keys.size(); i++) {
            found.put(keys.get(i), versions.get(i));
          }
          return completedFuture(null);
        });
  }

  @Override
  public CompletableFuture<WriteResult> write(Key key, Version version, @Nullable Bytes value) {
    return router
        .send(key.position(), new Write(key, version, value))
        .thenApply(reply ->
            switch (reply) {
              case Written(WriteResult result) -> result;
              case Shed(WriteResult.Reason reason) -> new WriteResult.Refused(reason);
              default -> new WriteResult.Doubtful();
            });
  }

  /** Goes to all the tablets under the interval at once, so a wide range costs one commit. */
  @Override
  public CompletableFuture<InstallResult> install(Interval interval, Token token) {
    Directory directory = router.routes.directory;
    List<Interval> parts =
        directory.gaps(interval).isEmpty()
            ? directory.routes(interval).stream().map(TabletRoute::bounds).toList()
            : List.of(interval);
    CompletableFuture<InstallResult> result = installPart(parts.getFirst(), token);
    for (Interval part : parts.subList(1, parts.size())) {
      CompletableFuture<InstallResult> next = installPart(part, token);
      result =
          result.thenCompose(sofar ->
              sofar instanceof InstallResult.Covered(Interval covered) && covered.precedes(part)
                  ? next.thenApply(more -> extend(covered, more))
                  : completedFuture(sofar));
    }
    return result;
  }

  private CompletableFuture<InstallResult> installPart(Interval part, Token token) {
    return router
        .send(part.first(), new Install(part, token))
        .thenApply(reply -> {
          if (!(reply instanceof Installed(InstallResult result))) {
            return new InstallResult.Retry();
          }
          if (result instanceof InstallResult.Covered(Interval covered) && !covered.equals(part)) {
            router.routes.doubt(part.first()); // The tablet has probably split.
          }
          return result;
        });
  }

  private static InstallResult extend(Interval covered, InstallResult next) {
    return new InstallResult.Covered(
        next instanceof InstallResult.Covered(Interval more)
            ? new Interval(covered.first(), more.last())
            : covered);
  }

  @Override
  public CompletableFuture<Page> scan(Cursor cursor) {
    return scan(new Scan(cursor, true));
  }

  @Override
  public CompletableFuture<Page> scanKeys(Cursor cursor) {
    return scan(new Scan(cursor, false));
  }

  private CompletableFuture<Page> scan(Scan scan) {
    return router
        .send(scan.cursor().interval().first(), scan)
        .thenApply(reply -> expect(Scanned.class, reply).page());
  }

  @Override
  public void close() {
    loop.run(router::close);
  }

  private static <T extends Reply> T expect(Class<T> type, Reply reply) {
    if (type.isInstance(reply)) {
      return type.cast(reply);
    }
    throw reply instanceof Shed(WriteResult.Reason why) && why == WriteResult.Reason.OVERLOADED
        ? StoreUnavailable.overloaded()
        : StoreUnavailable.unreachable("no leader answered in time");
  }
}
