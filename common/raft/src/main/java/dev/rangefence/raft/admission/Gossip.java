package dev.rangefence.raft.admission;

import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Keeps showing an admitted replica's mark to its peers, so that they would notice if its disk were
 * rolled back within one boot. Their answers also tell how they are doing.
 */
public final class Gossip {
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final int ROUNDS_PER_SAVE = 20;

  private final Loop loop;
  private final Records records;
  private final LocalReplica replica;
  private final Peers peers;
  private final Map<String, View> views = new TreeMap<>();
  private Timer timer = Timer.NONE;
  private long rounds;
  private boolean saving;

  public Gossip(Loop loop, Records records, LocalReplica replica, Peers peers) {
    this.records = records;
    this.replica = replica;
    this.peers = peers;
    this.loop = loop;
  }

  public void start() {
    timer = loop.every(PAUSE, this::round);
  }

  public void stop() {
    timer.cancel();
  }

  /** How {@code peer} was when last asked, if it answered. */
  public Optional<View> viewOf(String peer) {
    return Optional.ofNullable(views.get(peer));
  }

  private void round() {
    View view = replica.view();
    if (!view.admitted() || saving) {
      return;
    }
    Mark own = records.own;
    records.own = new Mark(own.boot(), view.term(), Math.max(own.index(), view.settledIndex()));
    if (++rounds % ROUNDS_PER_SAVE == 0 && records.standing == Standing.SOUND) {
      records.forgetAllBut(view.voters());
      views.keySet().removeIf(name -> records.find(name).isEmpty());
      records.save();
    }
    Inquiry inquiry = new Inquiry(records.self(), records.lineage, records.own, false);
    records
        .known()
        .forEach(peer ->
            peers
                .ask(peer, inquiry)
                .thenAccept(answer -> take(peer.name(), answer, view.voters())));
  }

  private void take(String peer, Optional<Testimony> answer, List<String> voters) {
    if (answer.isEmpty() || records.isForeign(answer.get().lineage())) {
      views.remove(peer);
      return;
    }
    Testimony testimony = answer.get();
    views.put(peer, testimony.view());
    records.hearOf(testimony.known().stream().filter(it -> voters.contains(it.name())).toList());
    if (records.own.isOlderThan(testimony.yours()) && !saving) {
      outdo(testimony.yours());
    }
  }

  /**
   * A peer that missed the admission remembers a disk that has since been made good. Left alone,
   * its record would condemn this disk at the next start.
   */
  private void outdo(Mark remembered) {
    Mark before = records.own;
    records.own = new Mark(remembered.boot() + 1, before.term(), before.index());
    saving = true;
    records
        .save()
        .thenAccept(written -> {
          saving = false;
          if (!written) {
            records.own = before;
          }
        });
  }
}
