package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Payload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One key in one request, and all the reads that want it. However many they are, its value crosses
 * the network once.
 *
 * <p>Reads that began before the request left <em>share</em> the fetch, and its answer is theirs. A
 * read that began later <em>follows</em> it. The answer may be older than that read, so a follower
 * takes it only if it is leased (R1). Otherwise all the followers have its version confirmed
 * together, or share a later fetch that is out by then. They never follow that one: a hot key
 * nearly always has a fetch out, and they would be passed from each to the next.
 */
final class Fetch {
  /** A value that followers hold. Its version means something only on the link that it came by. */
  record Offer(Connection from, long version, Bytes value) {}

  final KeysCall call;
  final Key key;

  /** The version that it offers, or 0. */
  final long version;

  /** That version's value. Null if it only confirms what its queries hold, or offers nothing. */
  final @Nullable Payload held;

  /** Whether the key was found to have a copy. */
  final boolean copied;

  /** Whether the server is told that it is for a read with a permit. */
  final boolean admitted;

  /** The first is the read that it was made for. */
  final List<Want> sharers = new ArrayList<>(1);

  /** The last read for which the backup was asked too. */
  @Nullable Want hedged;

  private List<Want> followers = List.of();

  Fetch(
      KeysCall call,
      Key key,
      long version,
      @Nullable Payload held,
      boolean copied,
      boolean admitted) {
    this.call = call;
    this.key = key;
    this.version = version;
    this.held = held;
    this.copied = copied;
    this.admitted = admitted;
  }

  /** Says whether it takes care of {@code want}, which is bound for the same server. */
  boolean join(Want want, boolean hasPermit) {
    boolean yieldsValue = version == 0 || held != null;
    // A round that confirms needs a request that leaves after the answers before it have arrived.
    if (!call.hasLeft() || (want.round() == 1 && call.leftAfter(want.query()))) {
      boolean answers = yieldsValue || version == want.query().set().version(want.slot());
      return answers && (admitted || !hasPermit) && sharers.add(want);
    }
    // To ask again costs less than to wait if the value is small, or in a round that confirms.
    boolean mayBeLarge = held == null || held.length() > CopyCells.MAX_SMALL_BYTES;
    if (!yieldsValue || !mayBeLarge || want.round() > 1) {
      return false;
    }
    followers = followers.isEmpty() ? new ArrayList<>() : followers;
    return followers.add(want);
  }

  /** How many reads have wanted it besides the first. */
  int others() {
    return sharers.size() - 1 + followers.size();
  }

  /** The read that still waits for it, unless there are several or none. */
  @Nullable Want onlyWaiter() {
    List<Want> waiting =
        Stream.concat(sharers.stream(), followers.stream()).filter(Want::needed).limit(2).toList();
    return waiting.size() == 1 ? waiting.get(0) : null;
  }

  List<Want> takeFollowers() {
    List<Want> taken = followers;
    followers = List.of();
    return taken;
  }
}
