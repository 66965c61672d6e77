package dev.rangefence.store.replicated;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Guard;
import dev.rangefence.store.HighestToken;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.StampedPage;
import dev.rangefence.store.Store;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.directory.Directory;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.directory.Witness;
import dev.rangefence.store.replicated.StorageMessage.Apply;
import dev.rangefence.store.replicated.StorageMessage.Elsewhere;
import dev.rangefence.store.replicated.StorageMessage.Found;
import dev.rangefence.store.replicated.StorageMessage.Highest;
import dev.rangefence.store.replicated.StorageMessage.Install;
import dev.rangefence.store.replicated.StorageMessage.Installed;
import dev.rangefence.store.replicated.StorageMessage.ListKeys;
import dev.rangefence.store.replicated.StorageMessage.Listed;
import dev.rangefence.store.replicated.StorageMessage.Read;
import dev.rangefence.store.replicated.StorageMessage.ReadHighestToken;
import dev.rangefence.store.replicated.StorageMessage.ReadTabletsHighestToken;
import dev.rangefence.store.replicated.StorageMessage.ReadVersions;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Scan;
import dev.rangefence.store.replicated.StorageMessage.Scanned;
import dev.rangefence.store.replicated.StorageMessage.Shed;
import dev.rangefence.store.replicated.StorageMessage.Versions;
import dev.rangefence.store.replicated.StorageMessage.Written;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Store} on Rangefence's own storage nodes. */
public final class ReplicatedStore implements Store {
  /** How often keys are sorted into groups again, because tablets moved under one call. */
  private static final int MAX_REGROUPINGS = 4;

  private final Loop loop;
  private final GroupRouter router;
  private final Consumer<Store> onClose;

  ReplicatedStore(
      Network network,
      SharedLinks links,
      Loop loop,
      List<Address> controllers,
      Witness witness,
      Map<Integer, LeaderNews> news,
      Consumer<Store> onClose) {
    this.loop = loop;
    this.router = new GroupRouter(network, links, loop, controllers, witness, news);
    this.onClose = onClose;
    loop.execute(() -> router.routes.doubt(Long.MIN_VALUE));
  }

  /**
   * Makes the stores of one process. They start to work once they have reached the controllers'
   * leader by way of any one of {@code controllers}, and need no controller after that.
   */
  public static Opener opener(Network network, List<Address> controllers) {
    return new ReplicatedOpener(network, controllers);
  }

  /** For any thread. */
  void learn(PlacementMessage.Routes page) {
    loop.execute(() -> router.routes.learn(page));
  }

  void remindGroups() {
    loop.execute(router::remindGroups);
  }

  @Override
  public CompletableFuture<Stored> read(Key key) {
    return read(new Read(key, false), Long.MAX_VALUE);
  }

  @Override
  public CompletableFuture<Stored> readByLease(Key key, long wantedNanos) {
    return read(new Read(key, true), wantedNanos);
  }

  private CompletableFuture<Stored> read(Read request, long wantedNanos) {
    PendingRequest pending =
        new PendingRequest(request.key().position(), request, loop.clock().nanos());
    pending.wantFor(wantedNanos);
    return router.send(pending).thenApply(reply -> expect(Found.class, reply).stored());
  }

  @Override
  public CompletableFuture<KeyPage> list(Key prefix, @Nullable Key after, int limit) {
    return list(new ListKeys(prefix, after, limit, false)).thenApply(StampedPage::page);
  }

  @Override
  public CompletableFuture<StampedPage> listStamped(Key prefix, @Nullable Key after, int limit) {
    return list(new ListKeys(prefix, after, limit, true));
  }

  private CompletableFuture<StampedPage> list(ListKeys request) {
    return router
        .send(request.prefix().position(), request)
        .thenApply(reply -> expect(Listed.class, reply).page());
  }

  @Override
  public CompletableFuture<List<Stamp>> stamps(List<Key> keys) {
    return stamps(keys, false, MAX_REGROUPINGS);
  }

  @Override
  public CompletableFuture<List<Stamp>> stampsByLease(List<Key> keys) {
    return stamps(keys, true, MAX_REGROUPINGS);
  }

  /** Nearly every question about marked keys is for one group, and takes the short way. */
  private CompletableFuture<List<Stamp>> stamps(List<Key> keys, boolean byLease, int regroupings) {
    List<List<Key>> parts = partByGroup(keys);
    if (parts.size() == 1) {
      return askGroup(parts.getFirst(), byLease, regroupings);
    }
    Map<Key, Stamp> found = new HashMap<>();
    CompletableFuture<Void> all = new CompletableFuture<>();
    CompletableFuture<Void> notInsideTheCall = all;
    loop.execute(() -> notInsideTheCall.complete(null));
    for (List<Key> part : parts) {
      all =
          all.thenAcceptBoth(
              askGroup(part, byLease, regroupings),
              (_, stamps) -> {
                for (int i = 0; i < part.size(); i++) {
                  found.put(part.get(i), stamps.get(i));
                }
              });
    }
    return all.thenApply(_ -> keys.stream().map(key -> requireNonNull(found.get(key))).toList());
  }

  private List<List<Key>> partByGroup(List<Key> keys) {
    List<List<Key>> parts = new ArrayList<>(1);
    Map<Integer, List<Key>> latest = new HashMap<>();
    for (Key key : keys) {
      int group = groupOf(key.position());
      List<Key> part = latest.get(group);
      if (part == null || part.size() == Limits.MAX_KEYS_PER_READ) {
        part = new ArrayList<>();
        latest.put(group, part);
        parts.add(part);
      }
      part.add(key);
    }
    return parts;
  }

  private CompletableFuture<List<Stamp>> askGroup(
      List<Key> keys, boolean byLease, int regroupings) {
    return router
        .send(keys.getFirst().position(), new ReadVersions(keys, byLease))
        .thenCompose(reply ->
            reply instanceof Elsewhere && regroupings > 0
                ? stamps(keys, byLease, regroupings - 1)
                : completedFuture(expect(Versions.class, reply).stamps()));
  }

  @Override
  public CompletableFuture<WriteResult> write(Write write) {
    return writeSoon(write, PendingRequest.PATIENCE_NANOS);
  }

  @Override
  public CompletableFuture<WriteResult> writeSoon(Write write, long withinNanos) {
    return router
        .send(write.position(), new Apply(write), withinNanos)
        .thenApply(reply ->
            switch (reply) {
              case Written(WriteResult result) -> result;
              case Shed(WriteResult.Reason reason) -> new WriteResult.Refused(reason);
              default -> new WriteResult.Doubtful();
            });
  }

  /** Goes to all the tablets under the interval at once, so a wide range costs one commit. */
  @Override
  public CompletableFuture<InstallResult> install(Interval interval, Token token, HolderId holder) {
    Guard guard = new Guard(token, holder);
    Directory directory = router.routes.directory;
    List<Interval> parts =
        directory.gaps(interval).isEmpty()
            ? directory.routes(interval).stream().map(TabletRoute::bounds).toList()
            : List.of(interval);
    CompletableFuture<InstallResult> result = installPart(parts.getFirst(), guard);
    for (Interval part : parts.subList(1, parts.size())) {
      CompletableFuture<InstallResult> next = installPart(part, guard);
      result =
          result.thenCompose(sofar ->
              sofar instanceof InstallResult.Covered covered && covered.interval().precedes(part)
                  ? next.thenApply(more -> extend(covered, more))
                  : completedFuture(sofar));
    }
    return result;
  }

  private CompletableFuture<InstallResult> installPart(Interval part, Guard guard) {
    return router
        .send(part.first(), new Install(part, guard))
        .thenApply(reply -> {
          if (!(reply instanceof Installed(InstallResult result))) {
            return new InstallResult.Retry();
          }
          if (result instanceof InstallResult.Covered(Interval covered, _)
              && !covered.equals(part)) {
            router.routes.doubt(part.first()); // The tablet has probably split.
          }
          return result;
        });
  }

  private static InstallResult extend(InstallResult.Covered covered, InstallResult next) {
    return next instanceof InstallResult.Covered more ? covered.followedBy(more) : covered;
  }

  @Override
  public CompletableFuture<Boolean> isGuardedFor(HolderId holder, List<Interval> intervals) {
    return GuardQuestions.ask(loop, router, holder, intervals);
  }

  @Override
  public CompletableFuture<Token> highestToken() {
    return highestToken(new IntervalMap<>(), Token.NONE);
  }

  /** A tablet takes its highest token along when it moves, so one answer for each is enough. */
  private CompletableFuture<Token> highestToken(IntervalMap<Boolean> answered, Token sofar) {
    List<Interval> rest = answered.gaps(Interval.ALL);
    if (rest.isEmpty()) {
      return completedFuture(sofar);
    }
    return highestTokenOfGroup(rest.getFirst().first())
        .thenCompose(highest -> {
          highest.tablets().forEach(tablet -> answered.put(tablet, true));
          return highestToken(answered, sofar.max(highest.token()));
        });
  }

  @Override
  public CompletableFuture<HighestToken> highestTokenOfGroup(long position) {
    return router
        .send(position, new ReadHighestToken(position))
        .thenApply(reply -> expect(Highest.class, reply).found());
  }

  @Override
  public CompletableFuture<HighestToken> highestTokenOfTablet(long position) {
    return router
        .send(position, new ReadTabletsHighestToken(position))
        .thenApply(reply -> expect(Highest.class, reply).found());
  }

  @Override
  public List<List<Interval>> byGroup(List<Interval> intervals) {
    return router.routes.directory.byGroup(intervals);
  }

  @Override
  public int groupOf(long position) {
    TabletRoute route = router.routes.directory.at(position);
    return route == null ? -1 : route.group();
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
    onClose.accept(this);
    loop.run(router::close);
  }

  static <T extends Reply> T expect(Class<T> type, Reply reply) {
    if (type.isInstance(reply)) {
      return type.cast(reply);
    }
    throw reply instanceof Shed(WriteResult.Reason why) && why == WriteResult.Reason.OVERLOADED
        ? StoreUnavailable.overloaded()
        : StoreUnavailable.unreachable("no leader answered in time");
  }
}
