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

  private final Loop loop;
  private final Roster roster;
  private final LocalReplica replica;
  private final Inquirer inquirer;
  private final Map<String, ReplicaState> states = new TreeMap<>();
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

  /** How {@code peer} was when last asked, if it answered. */
  public Optional<ReplicaState> stateOf(String peer) {
    return Optional.ofNullable(states.get(peer));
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
    }
    roster.save();
    for (Member peer : roster.addresses().members()) {
      inquirer
          .ask(peer.address(), new Look(), true)
          .thenAccept(answer -> {
            states.remove(peer.name());
            answer
                .filter(it -> it.name().equals(peer.name()) && it.lineage() == roster.lineage())
                .ifPresent(it -> states.put(peer.name(), it.state()));
          });
    }
  }
}
