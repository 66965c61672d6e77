package dev.rangefence.cache.session;

import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.leases.ReadLeaseHolder;
import dev.rangefence.cache.owner.Openness;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.control.admin.ImportMarks;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.CharterKeys;
import dev.rangefence.core.internal.GatewayKeys;
import dev.rangefence.core.link.Audit;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.KeyScope;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Transaction;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one link's caller may be answered: the cluster must be open to it, and its user
 * must have the right and the prefix. It logs what the user is denied. Rights and prefixes can
 * change while the link is open. So whatever waits is judged again when its answer is sent, and
 * whatever was granted under other prefixes is ended. On the link's loop.
 */
final class Permission {
  private static final Decline FORBIDDEN = new Decline(Refusal.FORBIDDEN, "");
  private static final Decline SUPERSEDED = new Decline(Refusal.FORBIDDEN, Loading.SUPERSEDED);

  /** An earlier release would open the cluster without ending a direct load (I11). */
  private static final Decline OLD_LOADER =
      new Decline(Refusal.FORBIDDEN, "load this cluster with a command of release 0.5 or later");

  /** It answers no roll call, so its write could land after its death, on top of a later one. */
  private static final Decline OLD_WRITER =
      new Decline(
          Refusal.FORBIDDEN, "a write with no version needs a client of release 0.5 or later");

  private static final int REMEMBERED_POSITIONS = 256;

  /** With a read lease's term, this keeps a withdrawal within 2 s. */
  private static final long UNLISTED_TERM_NANOS = Duration.ofSeconds(1).toNanos();

  private final Link<CacheMessage> link;
  private final Ownership ownership;
  private final ReadLeaseHolder leases;
  private final Runnable endPauses;
  private final Set<Class<?>> denied = new HashSet<>();

  /** Every judgement goes by this, so no grant can slip in between two looks at the user's. */
  private Predicate<Key> scope = new KeyScope.Fixed(List.of());

  /** Null if an application's own accounts choose the keys, and name no prefixes. */
  private @Nullable List<Bytes> prefixes = List.of();

  private long recalledNanos;
  private boolean coversAll;

  /** Where a user with prefixes has lately read a key from this server as a deputy. */
  private long @Nullable [] deputyPositions;

  /** How many of those reads no complaint has counted yet. */
  private long uncountedReads;

  private Request.@Nullable Complaint earlyComplaint;

  Permission(
      Link<CacheMessage> link, Ownership ownership, ReadLeaseHolder leases, Runnable endPauses) {
    this.link = link;
    this.ownership = ownership;
    this.leases = leases;
    this.endPauses = endPauses;
  }

  /**
   * The user's keys as they are now. Leases are known by their keys' hashes alone, so a change
   * recalls them all. Where a change cannot be seen, one is assumed every second.
   */
  Predicate<Key> scope() {
    Predicate<Key> keys = link.peer().keys();
    List<Bytes> now = prefixesOf(keys);
    if (!Objects.equals(now, prefixes)) {
      scope = now == null ? keys : new KeyScope.Fixed(now);
      coversAll = now != null && now.contains(Bytes.EMPTY);
      deputyPositions = null;
      uncountedReads = 0;
      earlyComplaint = null;
      endPauses.run();
      recallLeases();
    } else if (now == null && link.loop().clock().nanos() - recalledNanos > UNLISTED_TERM_NANOS) {
      recallLeases();
    }
    prefixes = now;
    return scope;
  }

  private static @Nullable List<Bytes> prefixesOf(Predicate<Key> keys) {
    if (keys instanceof KeyScope listed) {
      return listed.prefixes();
    }
    return Peer.coversAll(keys) ? KeyScope.EVERY_KEY : null;
  }

  private void recallLeases() {
    recalledNanos = link.loop().clock().nanos();
    leases.recallAll();
  }

  /** Whether it may read some keys. Ask before extending read leases. */
  boolean mayRead() {
    scope();
    return link.peer().may(Right.READ);
  }

  boolean mayReadEveryKey() {
    return mayRead() && coversAll;
  }

  boolean mayRead(Key key) {
    return mayRead() && scope.test(key);
  }

  /** Why the request may not be answered now, or null. It logs a denial. */
  @Nullable Decline objectionTo(Request request) {
    if (!allows(request) || loadsWithoutTheRight(request)) {
      noteDenial(request);
      return FORBIDDEN;
    }
    if (request instanceof Request.Write write && hidesAKey(write.transaction())) {
      return Decline.RESERVED;
    }
    if (isLoader() && touchesKeys(request) && !link.peerVersion().isAtLeast(ClusterVersion.V0_5)) {
      return OLD_LOADER;
    }
    if (request instanceof Request.Write write && couldOutliveItsClient(write)) {
      return OLD_WRITER;
    }
    Openness openness = ownership.openness();
    if (openness == Openness.OPEN || !touchesKeys(request)) {
      return null;
    } else if (openness == Openness.UNKNOWN) {
      return Decline.UNWELCOMED;
    } else if (!isLoader()) {
      return Decline.CLOSED;
    }
    return request instanceof Request.Write && isSuperseded() ? SUPERSEDED : null;
  }

  /**
   * A write that passes here before a recovery is never applied after it, since every tenure is
   * then new (C8).
   */
  private boolean isSuperseded() {
    String name = link.peer().name();
    return !name.equals(Loading.CLIENT_NAME) && !name.equals(Loading.clientName(ownership.birth()));
  }

  /** Whether the link's writes are allowed only while the cluster is closed (I9). */
  boolean isLoader() {
    return link.peer().name().startsWith(Loading.CLIENT_NAME);
  }

  /** Any client can take a loader's name, and a loader's writes can open the cluster. */
  private boolean loadsWithoutTheRight(Request request) {
    return isLoader() && touchesKeys(request) && !link.peer().may(Right.ADMIN);
  }

  private boolean couldOutliveItsClient(Request.Write write) {
    return !link.peerVersion().isAtLeast(ClusterVersion.V0_5)
        && !write.transaction().unversionedKeys().isEmpty();
  }

  /** No backup would have it. A loader keeps its banners there. */
  private boolean hidesAKey(Transaction write) {
    if (CharterKeys.shareATagWith(write.anyKey())) {
      return true; // Even a check would read it.
    }
    for (Change change : write.changes()) {
      if (GatewayKeys.include(change.key())) {
        return !isLoader() && !ImportMarks.isAllOf(write);
      }
    }
    return false;
  }

  /** Writes count too: a delete of a key that the loader has yet to write would be undone. */
  private static boolean touchesKeys(Request request) {
    return switch (request) {
      case Request.Read _,
          Request.ReadWithPages _,
          Request.ReadTogether _,
          Request.ReadManyTogether _,
          Request.Scan _,
          Request.Write _ ->
          true;
      default -> false;
    };
  }

  /** A read is also judged key by key, in {@link ReadCall}, as it carries several callers' keys. */
  private boolean allows(Request request) {
    return switch (request) {
      case Request.Read _,
          Request.ReadWithPages _,
          Request.Complaint _,
          Request.Pause _,
          Request.RelayPause _ ->
          mayRead();
      case Request.ReadTogether read -> read.keys().stream().allMatch(this::mayRead);
      case Request.ReadManyTogether read -> read.keys().stream().allMatch(this::mayRead);
      case Request.Scan _, Request.PauseWithin _ -> mayReadEveryKey();
      case Request.Write write -> link.peer().may(Right.WRITE) && covers(write.transaction());
      case Request.Reserve _, Request.Relay _ -> link.peer().may(Right.WRITE);
      case Request.CopyRead sample -> mayRead(sample.key());
      case Request.Repeating report -> link.peer().role() == Role.CACHE && mayRead(report.key());
      case Request.Hot _ -> mayReadEveryKey();
      case Request.Stats _ -> link.peer().mayLook();
      case Request.Ping _,
          Request.Recalled _,
          Request.Present _,
          Request.AwaitMap _,
          Request.Farewell _,
          Request.Resume _,
          Request.Unsupported _ ->
          true;
    };
  }

  private boolean covers(Transaction transaction) {
    Predicate<Key> keys = scope();
    return coversAll
        || transaction.keysAndPrefixes().stream().allMatch(keys)
        || ImportMarks.isAllOf(transaction);
  }

  /**
   * Passes on a complaint (L8). It names a position, which tells nothing of a prefix. So that of a
   * user with prefixes counts only beside a deputy read of one of its keys there, and for no more
   * reads than it has made. Either may arrive first.
   */
  void complain(Request.Complaint complaint) {
    long position = complaint.position();
    int keys = Math.max(0, complaint.keys());
    if (!mayReadEveryKey()) {
      boolean read = deputyPositions != null && deputyPositions[slotOf(position)] == position;
      keys = read ? (int) Math.min(keys, uncountedReads) : 0;
      uncountedReads -= keys;
      earlyComplaint = keys > 0 ? null : complaint;
    }
    if (keys > 0) {
      countAgainstOwner(position, keys);
    }
  }

  /** Counts work that came here because this link's client could not reach the owner. */
  void countAgainstOwner(long position, int keys) {
    if (coversAll) {
      ownership.ownerSilent(position, keys);
    } else {
      ownership.ownerSilentTo(Objects.requireNonNullElse(link.peer().user(), ""), position, keys);
    }
  }

  /** Notes a deputy read that is allowed, which may bear out a complaint. */
  void noteDeputyRead(long position) {
    if (deputyPositions == null) {
      deputyPositions = new long[REMEMBERED_POSITIONS];
      Arrays.setAll(deputyPositions, slot -> slot + 1); // No position belongs in such a slot.
    }
    deputyPositions[slotOf(position)] = position;
    uncountedReads++;
    if (earlyComplaint != null && earlyComplaint.position() == position) {
      complain(earlyComplaint);
    }
  }

  private static int slotOf(long position) {
    return (int) position & (REMEMBERED_POSITIONS - 1);
  }

  /** Only the first denial of each kind is logged, so that a loop cannot fill the disk. */
  void noteDenial(Request request) {
    if (denied.add(request.getClass())) {
      Audit.denial(link.peer().describe(), request.getClass().getSimpleName());
    }
  }
}
