package dev.rangefence.raft.admission;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.admission.Inquiry.Look;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Keeps an admitted replica in touch with its peers: their boots, addresses and health. */
public final class Gossip {
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** An answer that takes longer, or never comes, is late. */
  private static final long QUICK_NANOS = Duration.ofMillis(250).toNanos();

  /** So many answers in a row, all quick or all late, tell how a link is. */
  private static final int STEADY_ANSWERS = 8;

  private static final int ROUNDS_UNDIALLED = 16;

  /** A peer that is catching up may be too busy to answer. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

  /** Where this replica's log ended when it last asked a peer, and the time before. */
  private record Asked(long ownIndex, long earlierOwnIndex, long peersIndex, long atNanos) {}

  private final Loop loop;
  private final Roster roster;
  private final LocalReplica replica;
  private final Inquirer inquirer;
  private final Map<String, ReplicaState> states = new TreeMap<>();

  /** How many of each peer's last answers were quick, or as a negative number, late. */
  private final Map<String, Integer> streaks = new TreeMap<>();

  private final Map<String, Asked> asked = new TreeMap<>();

  private int roundsUndialled;
  private Timer timer = Timer.NONE;

  public Gossip(Loop loop, Roster roster, LocalReplica replica, Peers peers) {
    this.loop = loop;
    this.roster = roster;
    this.replica = replica;
    this.inquirer = new Inquirer(roster, peers);
  }

  public void start() {
    timer = loop.every(PAUSE, this::round);
  }

  public void stop() {
    timer.cancel();
  }

  /** Says that some peer has reached this replica over a connection that the peer dialled. */
  public void noteDialled() {
    roundsUndialled = 0;
  }

  /** Whether peers answer this replica, but their own gossip has not got through for seconds. */
  public boolean cannotBeDialled() {
    return roundsUndialled >= ROUNDS_UNDIALLED;
  }

  /** Whether some peer led when it last answered. */
  public boolean somePeerLeads() {
    return states.entrySet().stream().anyMatch(it -> it.getKey().equals(it.getValue().leader()));
  }

  /** How {@code peer} was when last asked, if it answered. */
  public Optional<ReplicaState> stateOf(String peer) {
    return Optional.ofNullable(states.get(peer));
  }

  /**
   * Whether {@code peer} lacks the entry. An answer says nothing about an entry that is newer than
   * the question, nor once the peer is silent, unless the peer was a whole round behind.
   */
  public boolean lacks(String peer, long index) {
    Asked when = asked.get(peer);
    return when != null
        && when.peersIndex() < index
        && ((states.containsKey(peer) && index <= when.ownIndex())
            || when.peersIndex() < when.earlierOwnIndex());
  }

  /** Whether all of {@code peer}'s answers have been quick for a while. */
  public boolean isNear(String peer) {
    return streaks.getOrDefault(peer, 0) >= STEADY_ANSWERS;
  }

  /** Whether none of {@code peer}'s answers has been quick for a while. */
  public boolean isFar(String peer) {
    return streaks.getOrDefault(peer, 0) <= -STEADY_ANSWERS;
  }

  /** Counts {@code peer} as silent until it next answers. */
  public void forget(String peer) {
    states.remove(peer);
  }

  private void round() {
    ReplicaState own = replica.state();
    roster.setVoters(own.voters());
    if (!own.admitted()) {
      return;
    }
    if (own.fit()) {
      roster.addresses().forgetAllBut(own.voters());
      states.keySet().removeIf(name -> roster.addresses().find(name).isEmpty());
      streaks.keySet().removeIf(name -> roster.addresses().find(name).isEmpty());
    }
    roster.save();
    boolean expected = states.values().stream().anyMatch(ReplicaState::admitted);
    // Peers that give up on their links count as silent for a round, so one round resets nothing.
    roundsUndialled = Math.clamp(roundsUndialled + (expected ? 1L : -1L), 0, ROUNDS_UNDIALLED);
    long askedNanos = loop.clock().nanos();
    asked.values().removeIf(when -> askedNanos - when.atNanos() > MEMORY_NANOS);
    for (Member peer : roster.addresses().members()) {
      inquirer
          .ask(peer.address(), new Look(), true)
          .thenAccept(answer -> {
            states.remove(peer.name());
            answer
                .filter(it -> it.name().equals(peer.name()) && it.lineage() == roster.lineage())
                .ifPresent(it -> {
                  states.put(peer.name(), it.state());
                  noteAsked(peer.name(), own.last().index(), it.state().last().index());
                });
            noteAnswer(
                peer.name(),
                states.containsKey(peer.name()) && loop.clock().nanos() - askedNanos < QUICK_NANOS);
          });
    }
  }

  private void noteAsked(String peer, long ownIndex, long peersIndex) {
    asked.compute(
        peer,
        (_, last) ->
            new Asked(
                ownIndex,
                last == null ? ownIndex : last.ownIndex(),
                peersIndex,
                loop.clock().nanos()));
  }

  private void noteAnswer(String peer, boolean quick) {
    int streak = streaks.getOrDefault(peer, 0);
    streaks.put(
        peer,
        quick
            ? Math.clamp(streak + 1L, 1, STEADY_ANSWERS)
            : Math.clamp(streak - 1L, -STEADY_ANSWERS, -1));
  }
}
