package dev.rangefence.cache.keys.claims;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.Invariant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Puts the writes of one loop in order wherever they overlap (B2). On that loop only.
 *
 * <p>A claim names the keys that its holder will change, and the keys and prefixes that it needs to
 * stay as they are. Two claims conflict if one changes a key that the other names, or that lies
 * under one of the other's prefixes. A claim is granted once no earlier claim conflicts with it.
 *
 * <p>A claim is made whole, in one step, and only ever waits for earlier ones. So there is no cycle
 * to deadlock on, and no later claim can make it wait longer: a {@linkplain Claim#follower
 * follower} passes it only inside a commit that it waits for anyway. This is the deterministic
 * locking of Calvin (Thomson et al., 2012), with one loop as the sequencer.
 *
 * <p>A claim that must wait watches just one earlier claim, the nearest in some line, and looks
 * again when that is released. So releasing the head of a long line wakes one claim.
 *
 * <p>All that a claim names has one position, where it is usually the only claim. It then stands in
 * no line, until a second one comes.
 */
public final class Claims {
  private final Lines changers = new Lines();
  private final Lines keyKeepers = new Lines();
  private final Lines prefixKeepers = new Lines();
  private final Map<Long, Claim> aloneByPosition = new HashMap<>();
  private final Queue<Claim> toReview = new ArrayDeque<>();
  private long lastNumber;
  private boolean reviewing;

  /** Makes a claim that does not count until it is {@linkplain Claim#submit submitted}. */
  public Claim create(
      long tenureId,
      long position,
      Set<Key> changed,
      Collection<Key> keptKeys,
      Collection<Prefix> keptPrefixes,
      Claimant claimant) {
    return new Claim(tenureId, position, changed, keptKeys, keptPrefixes, claimant);
  }

  /** Whether some claim, granted or not, changes a key under {@code prefix}. */
  public boolean anyChangesUnder(long tenureId, Prefix prefix) {
    Claim alone = aloneByPosition.get(prefix.position());
    if (alone != null) {
      return alone.toChange.stream().anyMatch(prefix::matches);
    }
    SortKey first = changers.byKey.ceilingKey(SortKey.at(tenureId, prefix.asKey()));
    return first != null && first.isBelow(SortKey.after(tenureId, prefix));
  }

  /** Whoever waits for a claim. */
  public interface Claimant {
    /** Called once at most. It may submit and release claims, its own included. */
    void granted();

    /** Another claim has begun to wait for it. It must not submit or release claims. */
    default void awaited() {}
  }

  /** A loop and not a recursion, since each claim in a long line may be released when granted. */
  private void review() {
    if (reviewing) {
      return;
    }
    reviewing = true;
    try {
      while (!toReview.isEmpty()) {
        toReview.remove().review();
      }
    } finally {
      reviewing = false;
    }
  }

  /**
   * Throws unless every waiting claim watches an earlier one, and no granted one is in conflict.
   */
  public void checkInvariants() {
    for (Lines lines : List.of(changers, keyKeepers, prefixKeepers)) {
      lines.byKey.values().forEach(line -> line.forEach(Claim::checkInvariants));
    }
  }

  private enum State {
    NEW,
    WAITING,
    GRANTED,
    /** Its changes go to storage with those of an earlier claim. */
    JOINED,
    RELEASED
  }

  /** One holder's claim. */
  public final class Claim implements Comparable<Claim> {
    private final long tenureId;
    private final long position;
    private final Set<Key> toChange;
    private final Collection<Key> toKeep;
    private final Collection<Prefix> prefixesToKeep;
    private final Claimant claimant;

    // The lines that it stands in.
    private List<SortKey> changed = List.of();
    private List<SortKey> keptKeys = List.of();
    private List<Prefix> keptPrefixes = List.of();

    private Set<Claim> watchers = Set.of();
    private @Nullable Claim watched;
    private State state = State.NEW;
    private long number;

    private Claim(
        long tenureId,
        long position,
        Set<Key> changed,
        Collection<Key> keptKeys,
        Collection<Prefix> keptPrefixes,
        Claimant claimant) {
      this.tenureId = tenureId;
      this.position = position;
      this.toChange = changed;
      this.toKeep = keptKeys;
      this.prefixesToKeep = keptPrefixes;
      this.claimant = claimant;
    }

    private SortKey at(Key key) {
      return SortKey.at(tenureId, key);
    }

    public Claimant claimant() {
      return claimant;
    }

    public boolean isWaiting() {
      return state == State.WAITING;
    }

    public boolean holdsOthersUp() {
      return !watchers.isEmpty();
    }

    /** Takes its place behind all earlier claims. It may be granted inside this call. */
    public void submit() {
      Invariant.check(state == State.NEW, "a claim is submitted once");
      state = State.WAITING;
      number = ++lastNumber;
      Claim other = aloneByPosition.remove(position);
      if (other != null) {
        other.standInLines();
      }
      if (changers.anyAt(position) || keyKeepers.anyAt(position) || prefixKeepers.anyAt(position)) {
        standInLines();
      } else {
        aloneByPosition.put(position, this);
      }
      toReview.add(this);
      Claims.this.review();
    }

    private void standInLines() {
      changed = new ArrayList<>(toChange.size());
      toChange.forEach(key -> changed.add(at(key)));
      if (!toKeep.isEmpty()) {
        keptKeys =
            toKeep.stream()
                .filter(key -> !toChange.contains(key))
                .distinct()
                .map(this::at)
                .toList();
      }
      if (!prefixesToKeep.isEmpty()) {
        keptPrefixes = prefixesToKeep.stream().distinct().toList();
      }
      watchers = new LinkedHashSet<>();
      changed.forEach(key -> changers.add(key, this));
      keptKeys.forEach(key -> keyKeepers.add(key, this));
      keptPrefixes.forEach(prefix -> prefixKeepers.add(at(prefix.asKey()), this));
    }

    /** Gives it up, granted or not. Others may be granted inside this call. It can be repeated. */
    public void release() {
      if (state == State.RELEASED) {
        return;
      }
      state = State.RELEASED;
      if (aloneByPosition.remove(position, this)) {
        return;
      }
      watch(null);
      changed.forEach(key -> changers.remove(key, this));
      keptKeys.forEach(key -> keyKeepers.remove(key, this));
      keptPrefixes.forEach(prefix -> prefixKeepers.remove(at(prefix.asKey()), this));
      toReview.addAll(watchers);
      Claims.this.review();
    }

    /**
     * The next claim that changes the same keys and checks nothing, unless a check of those keys
     * stands between the two. It may pass claims that check nothing, whose writes overlap its own
     * in time. Otherwise batches that share only some keys would each need a commit of their own.
     */
    public @Nullable Claim follower() {
      NavigableSet<Claim> line = changed.isEmpty() ? null : changers.at(changed.getFirst());
      if (line != null) {
        for (Claim next : line.tailSet(this, false)) {
          if (next.checks()) {
            return null;
          } else if (next.state == State.WAITING && next.changesTheSameAs(this)) {
            return next.blocker(this) == null ? next : null;
          }
        }
      }
      return null;
    }

    private boolean checks() {
      return !toKeep.isEmpty() || !prefixesToKeep.isEmpty();
    }

    private boolean changesTheSameAs(Claim other) {
      return toChange.equals(other.toChange);
    }

    /**
     * Lets a {@link #follower} go ahead with the claim that it follows. It is then never granted.
     */
    public void join() {
      Invariant.check(state == State.WAITING, "only a waiting claim joins another");
      state = State.JOINED;
      watch(null);
    }

    private void review() {
      if (state == State.WAITING) {
        watch(blocker(null));
        if (watched == null) {
          state = State.GRANTED;
          claimant.granted();
        }
      }
    }

    private void watch(@Nullable Claim earlier) {
      if (watched != null) {
        watched.watchers.remove(this);
      }
      watched = earlier;
      if (earlier != null) {
        earlier.watchers.add(this);
        earlier.claimant.awaited();
      }
    }

    /** An earlier claim in conflict with this one: any, or one after {@code leader} that checks. */
    private @Nullable Claim blocker(@Nullable Claim leader) {
      Search search = new Search(this, leader);
      for (SortKey key : changed) {
        if (search.findsIn(changers.at(key))
            || search.findsIn(keyKeepers.at(key))
            || search.findsAbove(key)) {
          return search.found;
        }
      }
      for (SortKey key : keptKeys) {
        if (search.findsIn(changers.at(key))) {
          return search.found;
        }
      }
      for (Prefix prefix : keptPrefixes) {
        SortKey end = SortKey.after(tenureId, prefix);
        for (NavigableSet<Claim> line : changers.byKey.subMap(at(prefix.asKey()), end).values()) {
          if (search.findsIn(line)) {
            return search.found;
          }
        }
      }
      return null;
    }

    private void checkInvariants() {
      switch (state) {
        case WAITING ->
            Invariant.check(
                watched != null && watched.number < number && watched.state != State.RELEASED,
                "a waiting claim watches an earlier one");
        case GRANTED -> Invariant.check(blocker(null) == null, "a granted claim has no rival");
        case JOINED -> Invariant.check(watched == null, "a joined claim waits for nothing");
        case NEW, RELEASED -> Invariant.check(false, "only live claims stand in line");
      }
    }

    @Override
    public int compareTo(Claim other) {
      return Long.compare(number, other.number);
    }
  }

  /** Looks through lines for a claim that is earlier than one. */
  private final class Search {
    private final Claim later;
    private final @Nullable Claim leader;
    private @Nullable Claim found;

    Search(Claim later, @Nullable Claim leader) {
      this.later = later;
      this.leader = leader;
    }

    boolean findsIn(@Nullable NavigableSet<Claim> line) {
      found = line == null ? null : line.lower(later);
      if (line != null && leader != null) {
        found =
            line.subSet(leader, false, later, false).stream()
                .filter(Claim::checks)
                .findAny()
                .orElse(null);
      }
      return found != null;
    }

    /**
     * Looks in the lines of all prefixes of {@code key}, longest first. Where the nearest lower
     * prefix is not one of them, none is longer than what the two have in common.
     */
    boolean findsAbove(SortKey key) {
      NavigableMap<SortKey, NavigableSet<Claim>> lines = prefixKeepers.byKey;
      SortKey prefix = lines.floorKey(key);
      while (prefix != null) {
        SortKey common = key.commonStart(prefix);
        if (common == null) {
          return false;
        } else if (!common.equals(prefix)) {
          prefix = lines.floorKey(common);
        } else if (findsIn(lines.get(prefix))) {
          return true;
        } else {
          prefix = lines.lowerKey(prefix);
        }
      }
      return false;
    }
  }

  /** For each key, the claims that name it in one way, earliest first. */
  private static final class Lines {
    private final NavigableMap<SortKey, NavigableSet<Claim>> byKey = new TreeMap<>();

    @Nullable NavigableSet<Claim> at(SortKey key) {
      return byKey.get(key);
    }

    boolean anyAt(long position) {
      SortKey first = byKey.isEmpty() ? null : byKey.ceilingKey(SortKey.belowAll(position));
      return first != null && first.position() == position;
    }

    void add(SortKey key, Claim claim) {
      byKey.computeIfAbsent(key, _ -> new TreeSet<>()).add(claim);
    }

    void remove(SortKey key, Claim claim) {
      byKey.computeIfPresent(key, (_, line) -> line.remove(claim) && line.isEmpty() ? null : line);
    }
  }
}
