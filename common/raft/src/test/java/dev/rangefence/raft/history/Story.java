package dev.rangefence.raft.history;

import dev.rangefence.core.Address;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.history.Sequence.Prefix;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Something that happens to a settled group. Losses need several faults in the right order, which a
 * random walk seldom finds in real time, so each story fixes the order and draws the rest.
 */
enum Story {
  /**
   * A node is replaced while it is only paused, and wakes among those who missed that. No witness
   * helps.
   */
  PREDECESSOR_WAKES(3, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      Cast cast = new Cast(trial);
      trial.blindTheWitness();
      trial.note("pause " + cast.victim);
      cast.victim.pause();
      boolean laggardsMissIt = trial.random.nextInt(4) == 0;
      if (laggardsMissIt) {
        cast.loseLaggards();
      }
      NodeProcess replacement = trial.replace(cast.victim);
      trial.giveAChanceTo(replacement);
      if (!laggardsMissIt) {
        cast.loseLaggards();
      }
      trial.giveAChance();
      cast.loseHolders();
      trial.crash(List.of(replacement));
      trial.note("wake " + cast.victim);
      trial.fabric.listen(cast.victim);
      cast.victim.resume();
      cast.returnLaggards();
      trial.giveAChance();
    }
  },

  /** One of the bare majority that has the newest writes goes back a moment, keeping its inodes. */
  ROLLBACK_IN_PLACE(3, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      Cast cast = new Cast(trial);
      DiskImage image = trial.backUp(cast.victim);
      cast.forget(victim -> trial.rollBack(victim, image, true));
    }
  },

  /** The same with a backup of any age, perhaps from other members or of an earlier disk. */
  OLD_BACKUP(3, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      Cast cast = new Cast(trial);
      trial.backUp(cast.victim);
      DiskImage image = anyOf(trial, trial.backupsOf(cast.victim));
      cast.forget(victim -> trial.rollBack(victim, image, trial.random.nextBoolean()));
    }
  },

  /** The same with an empty disk. No witness helps. */
  WIPE(3, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      trial.blindTheWitness();
      new Cast(trial).forget(trial::replace);
    }
  },

  /** The holders let a wiped victim in, but send it no entries. No witness helps. */
  WIPED_AND_NOT_CAUGHT_UP(3, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      trial.blindTheWitness();
      Cast cast = new Cast(trial);
      cast.loseLaggards();
      trial.requireProgress();
      trial.note("only inquiries reach " + cast.holders + ", or come from them");
      cast.holders.forEach(holder -> trial.fabric.loseRaftMessages(holder.name()));
      trial.crash(List.of(cast.victim));
      trial.replace(cast.victim);
      cast.returnLaggards();
      trial.runFor(A_FEW_ELECTIONS);
      trial.giveAChance();
    }
  },

  /**
   * The leader commits with the victim, and its answers are still on their way when the others go
   * on without those entries. The answers must be refused, and the leader must get a new copy.
   */
  LATE_ANSWER(3, 3) {
    @Override
    void tell(Trial trial) throws IOException {
      NodeProcess leader = trial.leader();
      NodeProcess victim = trial.allBut(leader).getFirst();
      NodeProcess laggard = trial.allBut(leader).getLast();
      trial.load(false);
      DiskImage image = trial.backUp(victim);
      trial.fabric.isolate(laggard.name());
      CompletableFuture<Void> release = leader.holdAnswers();
      Prefix before = leader.sequence.whole();
      trial.load(true);
      trial.giveAChanceUntil(() -> !leader.sequence.whole().equals(before));
      trial.fabric.isolate(leader.name());
      trial.rollBack(victim, image, true);
      trial.fabric.rejoin(laggard.name());
      trial.giveAChance();
      trial.note("the answers of " + leader + " arrive");
      release.complete(null);
    }
  },

  /** Every disk goes back. The group must wait until the operator finds the newest ones. */
  ALL_ROLL_BACK(1, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      List<NodeProcess> members = trial.members();
      List<DiskImage> old = trial.backUp(members);
      trial.requireProgress();
      trial.crash(members);
      List<DiskImage> newest = trial.backUp(members);
      trial.rollBack(old);
      trial.giveAChance();
      trial.crash(trial.members());
      trial.rollBack(newest);
    }
  },

  /** A node that founded the group alone returns wiped, or as it was then, and is cut off. */
  FOUNDER_FORGETS(1, 1) {
    @Override
    void tell(Trial trial) throws IOException {
      NodeProcess founder = trial.leader();
      DiskImage alone = trial.backUp(founder);
      trial.add(trial.newcomer());
      trial.add(trial.newcomer());
      trial.settle();
      trial.crash(List.of(founder));
      trial.requireProgress();
      trial.fabric.isolate(founder.name());
      trial.giveAChanceTo(
          trial.random.nextBoolean()
              ? trial.replace(founder)
              : trial.rollBack(founder, alone, trial.random.nextBoolean()));
      trial.requireProgress();
    }
  },

  /**
   * The same rollback in a group that was idle while it grew. The founder has all that was
   * acknowledged and may serve alone, so the other two must never again elect one of themselves.
   */
  IDLE_FOUNDER_FORGETS(1, 1) {
    @Override
    void tell(Trial trial) throws IOException {
      NodeProcess founder = trial.leader();
      trial.load(false);
      DiskImage alone = trial.backUp(founder);
      trial.add(trial.newcomer());
      trial.add(trial.newcomer());
      trial.fabric.isolate(founder.name());
      NodeProcess returned = trial.rollBack(founder, alone, true);
      trial.giveAChanceTo(returned);
      trial.load(true);
      trial.requireProgress();
      trial.heal();
      trial.runFor(A_FEW_ELECTIONS);
      trial.allBut(returned).forEach(trial::add);
    }
  },

  /** A leader removes itself, and is cut off after a few rounds of the change. */
  LEADER_LEAVES(2, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      NodeProcess leader = trial.leader();
      List<NodeProcess> others = trial.allBut(leader);
      int rounds = trial.random.nextInt(4) == 0 ? trial.random.nextInt(3) : 1;
      trial.note(leader + " removes itself, and is cut off after " + rounds + " rounds");
      others.forEach(other -> trial.fabric.hold(other, leader));
      leader.call(it -> it.remove(leader.name()));
      for (int i = 0; i < rounds; i++) {
        trial.runFor(ROUND);
        trial.fabric.releaseRepliesTo(leader);
      }
      trial.runFor(ROUND);
      trial.fabric.isolate(leader.name());
      trial.runFor(A_FEW_ELECTIONS);
      trial.heal();
      trial.remove(leader);
    }
  },

  /** A second process starts on a copy of a member's folder, and each finds half of the others. */
  TWINS(1, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      Cast cast = new Cast(trial);
      trial.load(trial.random.nextInt(3) == 0);
      DiskImage image = trial.backUp(cast.victim);
      NodeProcess original = trial.random.nextBoolean() ? trial.restart(cast.victim) : cast.victim;
      boolean apart = trial.random.nextInt(3) != 0;
      if (apart) {
        cast.separateHolders();
      }
      NodeProcess twin = trial.twin(original, image);
      trial.giveAChanceTo(twin);
      cast.separateHolders();
      trial.load(true);
      trial.runFor(A_FEW_ELECTIONS);
      trial.heal();
      trial.runFor(Duration.ofSeconds(1));
      if (trial.history.lastToAnswer().equals(twin.toString())) {
        trial.keep(twin);
      }
    }
  },

  /** A twin is let in on one side of a cut. Then an ordinary restart revives the other side. */
  TWIN_AND_RESTART(3, 3) {
    @Override
    void tell(Trial trial) throws IOException {
      Cast cast = new Cast(trial);
      trial.load(false);
      DiskImage image = trial.backUp(cast.victim);
      cast.separateHolders();
      trial.giveAChanceTo(trial.twin(cast.victim, image));
      trial.giveAChanceTo(trial.restart(cast.holders.getFirst()));
      trial.load(true);
      trial.requireProgress();
      trial.heal();
      trial.runFor(A_FEW_ELECTIONS);
    }
  },

  /** A copy starts at another address, on the smaller side of a cut. No witness helps. */
  TWIN_ELSEWHERE(3, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      trial.blindTheWitness();
      Cast cast = new Cast(trial);
      DiskImage image = trial.backUp(cast.victim);
      cast.separateHolders();
      trial.giveAChanceTo(trial.twinElsewhere(cast.victim, image));
      trial.requireProgress();
      trial.heal();
      trial.runFor(A_FEW_ELECTIONS);
    }
  },

  /** With a member dead, another starts once on an empty folder, and then on its real one. */
  VOLUME_NOT_MOUNTED(3, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      Cast cast = new Cast(trial);
      trial.crash(cast.laggards);
      trial.requireProgress();
      cast.victim.crash();
      NodeProcess mistake = trial.replace(cast.victim);
      trial.runFor(Duration.ofMillis(trial.random.nextInt(4000)));
      mistake.crash();
      trial.restart(cast.victim);
      trial.requireProgress();
    }
  },

  /** All members restart at new addresses, or at each other's. */
  NEW_ADDRESSES(1, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      List<NodeProcess> members = trial.shuffled();
      trial.crash(members);
      boolean swap = trial.random.nextBoolean();
      List<Address> addresses = new ArrayList<>();
      members.forEach(it -> addresses.add(swap ? it.member.address() : trial.newAddress()));
      Collections.rotate(addresses, 1);
      members.forEach(it -> trial.assign(it, addresses.removeFirst()));
    }
  },

  /** As many as the group can spare are dead for good, and another restarts. */
  RESTART_BESIDE_THE_DEAD(1, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      Cast cast = new Cast(trial);
      trial.crash(cast.laggards);
      trial.requireProgress();
      trial.restart(cast.victim);
      trial.requireProgress();
    }
  },

  /** A node joins, perhaps while a member fails. */
  GROW(1, 4) {
    @Override
    void tell(Trial trial) throws IOException {
      NodeProcess victim = trial.shuffled().getFirst();
      NodeProcess newcomer = trial.newcomer();
      trial.leader().call(it -> it.add(newcomer.member));
      trial.runFor(Duration.ofMillis(trial.random.nextInt(1000)));
      if (trial.random.nextBoolean()) {
        trial.restart(victim);
      }
      trial.add(newcomer);
    }
  },

  /** A member leaves and runs on, perhaps while another fails. */
  SHRINK(2, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      List<NodeProcess> order = trial.shuffled();
      NodeProcess leaver = order.getLast();
      trial.backUp(order.getFirst());
      trial.leader().call(it -> it.remove(leaver.name()));
      trial.runFor(Duration.ofMillis(trial.random.nextInt(20)));
      if (trial.random.nextBoolean()) {
        trial.restart(order.getFirst());
      }
      trial.remove(leaver);
      trial.requireProgress();
    }
  },

  /** Crashes, pauses and cuts of any members, overlapping, with no disk going back. */
  TURMOIL(1, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      for (int i = 0; i < 8; i++) {
        NodeProcess victim = anyOf(trial, trial.members());
        NodeProcess other = anyOf(trial, trial.members());
        int fault = trial.random.nextInt(8);
        trial.note("fault " + fault + " of turmoil, on " + victim + " and " + other);
        switch (fault) {
          case 0 -> victim.crash();
          case 1 -> trial.restart(victim);
          case 2 -> victim.pause();
          case 3 -> trial.fabric.isolate(victim.name());
          case 4 -> trial.fabric.hold(victim, other);
          case 5 -> victim.call(Replica::handOver);
          case 6 -> trial.backUp(victim);
          default -> {
            trial.heal();
          }
        }
        trial.runFor(Duration.ofMillis(trial.random.nextInt(1000)));
      }
    }
  },

  /** One disk is wiped, rolled back or found damaged while all the others are well. */
  ONE_BAD_DISK(3, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      NodeProcess victim = trial.shuffled().getFirst();
      trial.backUp(victim);
      trial.runFor(Duration.ofMillis(trial.random.nextInt(2000)));
      switch (trial.random.nextInt(3)) {
        case 0 -> {
          victim.crash();
          trial.replace(victim);
        }
        case 1 ->
            trial.rollBack(
                victim, anyOf(trial, trial.backupsOf(victim)), trial.random.nextBoolean());
        default -> {
          trial.note("damage " + victim);
          victim.replica.reportDamage(new IOException("a block is corrupt"));
        }
      }
      trial.requireProgress();
    }
  },

  /** Every member crashes at once. */
  BLACKOUT(1, 5) {
    @Override
    void tell(Trial trial) throws IOException {
      trial.members().forEach(NodeProcess::pause);
      trial.crash(trial.members());
    }
  };

  private static final Duration A_FEW_ELECTIONS = Duration.ofSeconds(4);
  private static final Duration ROUND = Duration.ofMillis(100);

  private final int fewest;
  private final int most;

  Story(int fewest, int most) {
    this.fewest = fewest;
    this.most = most;
  }

  boolean fits(int members) {
    return fewest <= members && members <= most;
  }

  /** Leaves enough disks sound for the group to recover, once the faults are healed. */
  abstract void tell(Trial trial) throws IOException;

  private static <T> T anyOf(Trial trial, List<T> choices) {
    return choices.get(trial.random.nextInt(choices.size()));
  }

  private interface Amnesia {
    void strike(NodeProcess victim) throws IOException;
  }

  /** The members in three parts. The victim makes a bare majority with the holders. */
  private static final class Cast {
    final Trial trial;
    final NodeProcess victim;
    final List<NodeProcess> holders;
    final List<NodeProcess> laggards;

    Cast(Trial trial) {
      List<NodeProcess> order = trial.shuffled();
      int majority = order.size() / 2 + 1;
      this.trial = trial;
      victim = order.getFirst();
      holders = order.subList(1, majority);
      laggards = order.subList(majority, order.size());
    }

    /** The victim forgets what only the holders have too, and meets the laggards without them. */
    void forget(Amnesia amnesia) throws IOException {
      loseLaggards();
      trial.requireProgress();
      loseHolders();
      trial.crash(List.of(victim));
      amnesia.strike(victim);
      returnLaggards();
      trial.giveAChance();
    }

    /** Cuts the folders of the bare majority from all others. */
    void separateHolders() {
      trial.note("cut " + victim + " and " + holders + " from the rest");
      trial.fabric.partition(process ->
          process.folder.equals(victim.folder)
              || holders.stream().anyMatch(holder -> holder.folder.equals(process.folder)));
    }

    void loseLaggards() throws IOException {
      lose(laggards);
    }

    void loseHolders() throws IOException {
      lose(holders);
    }

    void returnLaggards() throws IOException {
      trial.note("bring back " + laggards);
      for (NodeProcess laggard : laggards) {
        laggard.resume();
        trial.fabric.rejoin(laggard.name());
        if (!laggard.alive()) {
          trial.restart(laggard);
        }
      }
    }

    private void lose(List<NodeProcess> some) throws IOException {
      switch (trial.random.nextInt(4)) {
        case 0 -> {
          trial.note("pause and cut off " + some);
          some.forEach(it -> trial.fabric.isolate(it.name()));
          some.forEach(NodeProcess::pause);
        }
        case 1 -> {
          trial.note("cut off " + some);
          some.forEach(it -> trial.fabric.isolate(it.name()));
        }
        default -> trial.crash(some);
      }
    }
  }
}
