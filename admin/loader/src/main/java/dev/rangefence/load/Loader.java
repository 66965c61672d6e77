package dev.rangefence.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toMap;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Reason;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.GatewayKeys;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run that fills a closed cluster, or some pieces of it (I9). Its caller writes a piece's keys
 * between {@link #begin} and {@link #seal}, each on condition that it is absent.
 *
 * <p>The first run names its source in the banners, and each piece in its receipt. A run with other
 * names is refused. So all runs write the same values, and may overlap, stop or wake up late.
 *
 * <pre>
 * no receipt --begin--> named --the keys were read back--> sealed in an epoch
 * </pre>
 *
 * <p>The cluster opens once every piece is sealed in the current epoch. No loss that an operator
 * accepts meanwhile can go unnoticed:
 *
 * <ul>
 *   <li>Rangefence's own storage gives up writes only in a recovery, which writes every banner
 *       anew. The <em>epoch</em> is the first banner's version, so that voids every seal.
 *   <li>PostgreSQL has one log, and loses only its end. So each step must follow what it rests on
 *       in that log. No version comes back after a loss. So a seal replaces a receipt that was
 *       written between two sights of the very same versions of its keys. The opening replaces a
 *       banner that was written between two looks at the very same seals.
 * </ul>
 */
public final class Loader {
  /** Their receipts and the banners must fit into one read. */
  public static final int MAX_PIECES = 512;

  static final String ANEW =
      "Start again on empty nodes, or let applications use what it has with 'rangefence restore"
          + " --abandon'";

  private static final Key EPOCH = Loading.BANNERS.getFirst();
  private static final List<Key> OTHER_BANNERS = Loading.BANNERS.subList(1, Loading.BANNERS.size());

  /** The run cannot go on, and has not opened the cluster with keys missing. */
  public static final class Stopped extends RuntimeException {
    private final boolean lasting;

    private Stopped(String message, boolean lasting) {
      super(message);
      this.lasting = lasting;
    }

    /** Whether the same run would stop again. */
    public boolean isLasting() {
      return lasting;
    }
  }

  /** A write was refused, or got no answer. Every step may be repeated. */
  public static final class Hindered extends RuntimeException {
    private Hindered(String message) {
      super(message);
    }
  }

  private final AdminClient admin;
  private final RangefenceClient client;
  private final Bytes source;
  private final List<Key> receipts;

  /**
   * Does nothing yet.
   *
   * @param client must have the name {@link Loading#CLIENT_NAME}
   * @param source is the same for two runs only if all their pieces have the same keys and values
   */
  public Loader(AdminClient admin, RangefenceClient client, String source, int pieces) {
    this.admin = admin;
    this.client = client;
    this.source = Bytes.utf8(source);
    this.receipts = IntStream.range(0, pieces).mapToObj(Loader::receiptOf).toList();
  }

  public static Key receiptOf(int piece) {
    return GatewayKeys.prefix("loaded " + piece).asKey();
  }

  /** Reserves the cluster for this source, or finds that another run has. */
  public CompletableFuture<Void> begin() {
    return read(Loading.BANNERS)
        .thenCompose(banners -> isMarked(banners) ? banner(banners) : bannerIfEmpty());
  }

  /** Keys with no banner are not a loader's, so applications may have deleted others. */
  private CompletableFuture<Void> bannerIfEmpty() {
    return ReadBack.isEmpty(client)
        .thenCompose(empty ->
            read(Loading.BANNERS)
                .thenCompose(banners ->
                    empty || isMarked(banners)
                        ? banner(banners)
                        : stopForGood(
                            "the cluster has keys, and no record of where they came from. If it has"
                                + " served before, they may be the only copy: open it with"
                                + " 'rangefence restore --abandon'. Load this source on other"
                                + " nodes")));
  }

  /** The first banner goes alone, so that it decides between two runs that begin together. */
  private CompletableFuture<Void> banner(Map<Key, Versioned> banners) {
    if (isOpened(banners)) {
      return open(admin, client)
          .thenCompose(_ -> stop("another run has ended the load, and the cluster is open"));
    }
    for (Versioned banner : banners.values()) {
      if (banner.found() && !isOwn(banner.value())) {
        return stopFor(banner.value().toUtf8(), source.toUtf8());
      }
    }
    List<Key> lacking = Loading.BANNERS.stream().filter(it -> !has(banners, it, source)).toList();
    return lacking.isEmpty()
        ? completedFuture(null)
        : replace(banners, lacking.contains(EPOCH) ? List.of(EPOCH) : lacking, source)
            .thenCompose(_ -> begin());
  }

  private boolean isOwn(Bytes banner) {
    return banner.equals(source);
  }

  /** Says whether the piece has yet to be written. Its name must be one line. */
  public CompletableFuture<Boolean> begin(int piece, String name) {
    Key receipt = receipts.get(piece);
    return read(List.of(EPOCH, receipt))
        .thenCompose(seen -> {
          String taken = nameIn(seen, receipt);
          if (taken == null) {
            return replace(seen, List.of(receipt), Bytes.utf8(name))
                .thenCompose(_ -> begin(piece, name));
          }
          return taken.equals(name)
              ? completedFuture(!isSealed(seen, receipt))
              : stopFor(taken, name);
        });
  }

  /**
   * Records that a piece is in, unless {@code readBack} fails. Nor does it if the receipt was lost,
   * or another run has begun to seal it, which {@link #openIfWhole} then shows.
   *
   * @param before the versions that the piece's keys were seen to have before this call
   * @param readBack yields those that they have now. It is repeated until two sights agree.
   */
  public CompletableFuture<Void> seal(
      int piece, String name, Versions before, Supplier<CompletableFuture<Versions>> readBack) {
    Key receipt = receipts.get(piece);
    return read(List.of(EPOCH, receipt))
        .thenCompose(seen -> {
          if (!maySeal(seen, receipt, name)) {
            return completedFuture(null);
          }
          return write(receipt, Bytes.utf8(name), unchanged(seen, receipt))
              .thenCompose(stamp -> {
                if (stamp.isEmpty()) {
                  return completedFuture(null);
                }
                Condition stamped = Condition.ifVersion(stamp.get());
                return readBack
                    .get()
                    .thenCompose(after ->
                        after.matches(before)
                            ? write(receipt, sealOf(seen, name), stamped).thenAccept(_ -> {})
                            : seal(piece, name, after, readBack));
              });
        });
  }

  /** The epoch, for {@link #sealIn}. */
  public CompletableFuture<Long> epoch() {
    return read(List.of(EPOCH)).thenApply(seen -> numberOf(seen, EPOCH));
  }

  /**
   * Like {@link #seal}, but only for Rangefence's own storage, which loses nothing within an epoch.
   *
   * @param epoch from before the piece's keys were written or read back
   */
  public CompletableFuture<Void> sealIn(long epoch, int piece, String name) {
    Key receipt = receipts.get(piece);
    return read(List.of(EPOCH, receipt))
        .thenCompose(seen ->
            numberOf(seen, EPOCH) == epoch && maySeal(seen, receipt, name)
                ? replace(seen, List.of(receipt), sealOf(seen, name))
                : completedFuture(null));
  }

  private boolean maySeal(Map<Key, Versioned> seen, Key receipt, String name) {
    return has(seen, EPOCH, source)
        && name.equals(nameIn(seen, receipt))
        && !isSealed(seen, receipt);
  }

  /** Whether a run of this source has reserved the cluster. */
  public CompletableFuture<Boolean> isBegun() {
    return read(Loading.BANNERS)
        .thenApply(seen -> Loading.BANNERS.stream().anyMatch(it -> has(seen, it, source)));
  }

  /** Yields the pieces that are not sealed. If there are none, the cluster is open. */
  public CompletableFuture<List<Integer>> openIfWhole() {
    return openIfWhole(() -> completedFuture(null));
  }

  /** The same, but once every piece is sealed, it opens only if {@code lastCheck} succeeds. */
  public CompletableFuture<List<Integer>> openIfWhole(Supplier<CompletableFuture<?>> lastCheck) {
    return ifWhole(first ->
            lastCheck
                .get()
                .thenCompose(_ -> replace(first, OTHER_BANNERS, source))
                .thenCompose(_ ->
                    ifWhole(second ->
                        (hasSameSeals(first, second)
                                ? bannerOpened(first, second)
                                : completedFuture(null))
                            .thenCompose(_ -> openIfWhole(lastCheck)))))
        // The servers refuse this run's writes as soon as another has opened the cluster.
        .exceptionallyCompose(failure ->
            read(Loading.BANNERS)
                .thenCompose(banners -> isOpened(banners) ? opened() : failedFuture(failure)));
  }

  private CompletableFuture<List<Integer>> ifWhole(
      Function<Map<Key, Versioned>, CompletableFuture<List<Integer>>> step) {
    return readAll()
        .thenCompose(seen -> {
          if (isOpened(seen)) {
            return opened();
          } else if (!Loading.BANNERS.stream().allMatch(banner -> has(seen, banner, source))) {
            return stop("storage has lost some of this load's writes");
          }
          List<Integer> left =
              IntStream.range(0, receipts.size())
                  .filter(piece -> !isSealed(seen, receipts.get(piece)))
                  .boxed()
                  .toList();
          return left.isEmpty() ? step.apply(seen) : completedFuture(left);
        });
  }

  private CompletableFuture<Map<Key, Versioned>> readAll() {
    return read(Stream.concat(Loading.BANNERS.stream(), receipts.stream()).toList());
  }

  private boolean hasSameSeals(Map<Key, Versioned> first, Map<Key, Versioned> second) {
    return receipts.stream().allMatch(it -> numberOf(first, it) == numberOf(second, it));
  }

  /**
   * Uses the banners that any run has written between the two looks. All go at once, so that no
   * single group holds the fact. One is enough to settle it.
   */
  private CompletableFuture<Void> bannerOpened(
      Map<Key, Versioned> first, Map<Key, Versioned> second) {
    List<Key> fresh =
        OTHER_BANNERS.stream().filter(it -> numberOf(second, it) > numberOf(first, it)).toList();
    return replace(second, fresh, Loading.OPENED);
  }

  private CompletableFuture<List<Integer>> opened() {
    return open(admin, client).thenApply(_ -> List.of());
  }

  /** Opens the cluster with whatever it holds. */
  public static CompletableFuture<Void> open(AdminClient admin, RangefenceClient client) {
    return all(Loading.BANNERS.stream().map(banner -> client.putAsync(banner, Loading.OPENED)))
        // One banner is enough for a leader to open it, and the servers then refuse the others.
        .exceptionallyCompose(failure ->
            admin
                .isClosed()
                .thenCompose(closed -> closed ? failedFuture(failure) : completedFuture(null)))
        .thenCompose(_ -> admin.open());
  }

  private static boolean isMarked(Map<Key, Versioned> banners) {
    return banners.values().stream().anyMatch(Versioned::found);
  }

  private static boolean isOpened(Map<Key, Versioned> seen) {
    return Loading.BANNERS.stream().anyMatch(banner -> has(seen, banner, Loading.OPENED));
  }

  private static boolean isSealed(Map<Key, Versioned> seen, Key receipt) {
    String name = nameIn(seen, receipt);
    return name != null && has(seen, receipt, sealOf(seen, name));
  }

  private static Bytes sealOf(Map<Key, Versioned> seen, String name) {
    return Bytes.utf8(name + "\n" + numberOf(seen, EPOCH));
  }

  private static @Nullable String nameIn(Map<Key, Versioned> seen, Key receipt) {
    Versioned found = requireNonNull(seen.get(receipt));
    return found.found() ? found.value().toUtf8().split("\n", 2)[0] : null;
  }

  private static boolean has(Map<Key, Versioned> seen, Key key, Bytes value) {
    Versioned found = requireNonNull(seen.get(key));
    return found.found() && found.value().equals(value);
  }

  private static long numberOf(Map<Key, Versioned> seen, Key key) {
    return requireNonNull(seen.get(key)).version().value();
  }

  private static Condition unchanged(Map<Key, Versioned> seen, Key key) {
    Versioned found = requireNonNull(seen.get(key));
    return found.found() ? Condition.ifVersion(found.version()) : Condition.ifAbsent();
  }

  private CompletableFuture<Map<Key, Versioned>> read(List<Key> keys) {
    return client
        .getAllAsync(keys)
        .thenApply(
            found -> IntStream.range(0, keys.size()).boxed().collect(toMap(keys::get, found::get)));
  }

  /** Writes to those of {@code keys} that are still as they were seen. */
  private CompletableFuture<Void> replace(Map<Key, Versioned> seen, List<Key> keys, Bytes value) {
    return all(keys.stream().map(key -> write(key, value, unchanged(seen, key))));
  }

  /** Yields nothing after a conflict. */
  private CompletableFuture<Optional<Version>> write(Key key, Bytes value, Condition condition) {
    return client
        .write(key, value, condition)
        .thenCompose(outcome ->
            switch (outcome) {
              case WriteOutcome.Committed done -> completedFuture(Optional.of(done.version()));
              case WriteOutcome.Conflict _ -> completedFuture(Optional.empty());
              case WriteOutcome.Refused no when no.reason() == Reason.DENIED ->
                  stopForGood(no.detail());
              case WriteOutcome.Refused no -> failedFuture(new Hindered(no.detail()));
              case WriteOutcome.Unknown doubt -> failedFuture(new Hindered(doubt.detail()));
            });
  }

  static CompletableFuture<Void> all(Stream<? extends CompletableFuture<?>> each) {
    return CompletableFuture.allOf(each.toArray(CompletableFuture[]::new));
  }

  /** The failure of a run whose source or piece is not the one that the cluster has begun with. */
  private static <T> CompletableFuture<T> stopFor(String theirs, String ours) {
    return stopForGood(
        "the cluster is being loaded from %s, and this is %s. Run that load again. Or: %s"
            .formatted(theirs, ours, ANEW));
  }

  static <T> CompletableFuture<T> stop(String why) {
    return failedFuture(new Stopped(why, false));
  }

  static <T> CompletableFuture<T> stopForGood(String why) {
    return failedFuture(new Stopped(why, true));
  }
}
