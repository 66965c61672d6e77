package dev.rangefence.store.replicated;

import dev.rangefence.core.Address;
import dev.rangefence.core.time.Clock;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.Witness;
import dev.rangefence.store.replicated.StorageMessage.Standing;
import dev.rangefence.store.replicated.StorageMessage.ToGroup;
import dev.rangefence.store.replicated.StorageMessage.WhoLeads;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a group's leader by asking all members at once. Only a member's claim about itself counts,
 * since followers go on naming a leader that is paused or cut off. The higher term wins.
 *
 * <p>A leader that its followers hear but this process does not is never replaced. So once no
 * leader has been heard for a second, the question is also relayed through each follower, and
 * requests take whichever path brings an answer (G12). The direct path wins again once it works
 * steadily.
 *
 * <p>A leader beyond a leap of the term counts only once it has confirmed this process's last
 * write. Every member there gets the {@link Reminder}, so a group that lacks the write stops at
 * once (G9).
 */
final class LeaderSearch {
  /** Hears what the search finds. */
  interface Listener {
    void onNewLeader();

    /** The leader that was known says that it still leads. */
    void onStillLeading(LeaderPath path);

    void onNotLeading(LeaderPath path);
  }

  private static final Duration TIMEOUT = Duration.ofMillis(500);
  private static final int STEADY_ANSWERS = 5;
  private static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private final int group;
  private final StorageCaller caller;
  private final Clock clock;
  private final Witness witness;
  private final Listener listener;
  private final Set<LeaderPath> asking = new HashSet<>();
  private final Set<LeaderPath> reminding = new HashSet<>();
  private final Map<Address, Integer> answersInARow = new HashMap<>();
  private List<Address> listed = List.of();
  private List<Address> reported = List.of();
  private @Nullable LeaderPath leader;
  private long term;
  private boolean relaying;

  /** When the first question went out that no word from the leader has followed. */
  private @Nullable Long unansweredSinceNanos;

  LeaderSearch(int group, StorageCaller caller, Clock clock, Witness witness, Listener listener) {
    this.group = group;
    this.caller = caller;
    this.clock = clock;
    this.witness = witness;
    this.listener = listener;
  }

  @Nullable LeaderPath leader() {
    return leader;
  }

  /** Takes the members that the directory, or a group that sent a tablet here, has given. */
  void suggest(List<Address> members) {
    listed = members;
  }

  void doubt(LeaderPath path) {
    if (path.equals(leader)) {
      leader = null;
    }
  }

  /** Notes that a leader has answered on {@code path}. */
  void confirm(LeaderPath path) {
    if (path.equals(leader)) {
      unansweredSinceNanos = null;
    }
  }

  /** The members are being asked, if not by this search then by another of the process. */
  void expectAnswer() {
    if (unansweredSinceNanos == null) {
      unansweredSinceNanos = clock.nanos();
    }
  }

  void askAll() {
    expectAnswer();
    boolean relayToo = relaying || isSilent();
    for (Address member : Stream.concat(listed.stream(), reported.stream()).toList()) {
      ask(new LeaderPath(member, false), relayToo);
    }
  }

  /**
   * Each change of path leaves writes in doubt, so a link that works now and then is not enough.
   */
  private boolean isSteady(Address member) {
    return answersInARow.getOrDefault(member, 0) >= STEADY_ANSWERS;
  }

  private long promisedTerm() {
    return witness.pointOf(group).promisedTerm();
  }

  private boolean isSilent() {
    return unansweredSinceNanos != null && clock.nanos() - unansweredSinceNanos >= SILENCE_NANOS;
  }

  /** Only a member that answers is asked to relay. An overloaded one would fall further behind. */
  private void ask(LeaderPath path, boolean thenRelay) {
    if (asking.add(path)) {
      caller
          .call(path.member(), path.wrap(new ToGroup(group, new WhoLeads(promisedTerm()))), TIMEOUT)
          .whenComplete((reply, _) -> {
            asking.remove(path);
            if (!path.relayed()) {
              answersInARow.compute(
                  path.member(), (_, n) -> reply == null ? null : n == null ? 1 : n + 1);
            }
            if (reply instanceof Standing standing) {
              heard(path, standing);
              if (thenRelay && !standing.leading()) {
                ask(new LeaderPath(path.member(), true), false);
              }
            }
          });
    }
  }

  private void heard(LeaderPath path, Standing standing) {
    if (standing.term() >= term && !standing.members().isEmpty()) {
      reported = standing.members();
    }
    GroupPoint write = witness.unconfirmedIn(group, standing.term());
    if (write != null) {
      remind(path, standing, write);
    }
    // The witness would refuse every answer from such a term, or from one below its promise.
    if (!standing.leading() || write != null || standing.term() < promisedTerm()) {
      doubt(path);
      listener.onNotLeading(path);
    } else if (isBetter(path, standing.term())) {
      leader = path;
      relaying = path.relayed();
      answersInARow.clear();
      term = standing.term();
      confirm(path);
      listener.onNewLeader();
    } else if (path.equals(leader)) {
      confirm(path);
      listener.onStillLeading(path);
    }
  }

  private void remind(LeaderPath path, Standing standing, GroupPoint write) {
    if (reminding.add(path)) {
      caller
          .remind(path.member(), new Reminder(write, standing.term()))
          .thenAccept(confirmed -> {
            reminding.remove(path);
            if (confirmed && standing.leading()) {
              witness.noteConfirmed(group, standing.term());
              ask(path, false);
            }
          });
    }
  }

  private boolean isBetter(LeaderPath path, long itsTerm) {
    if (leader == null || itsTerm != term) {
      return leader == null || itsTerm > term;
    }
    return !path.equals(leader) && (path.relayed() ? isSilent() : isSteady(path.member()));
  }
}
