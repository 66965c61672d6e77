package dev.rangefence.raft.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Node;
import dev.rangefence.raft.LogPoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * One seed in which every machine goes back to a snapshot, perhaps with its memory, and gets no new
 * id. Later the witnesses and some disks of the abandoned time return, and may go on for a while
 * before a node that remembers the later history is back.
 */
final class TwoHistories extends HandPlayedGroup {
  private static final Duration CALM = Duration.ofSeconds(12);

  /** Disks hold the {@code writes} themselves too, since two histories may share points. */
  private record Copy(Disk disk, LogPoint remembered, List<Integer> writes) {}

  private record Moment(List<Copy> copies, LogPoint acknowledged, long promisedTerm) {}

  private final RandomGenerator random = world.random();
  private final Map<Node, List<Integer>> writes = new HashMap<>();
  private int lastWrite;
  private boolean keepsFirst;

  TwoHistories(long seed) {
    super(seed);
  }

  void play() {
    begin();
    Moment abandoned = random.nextInt(3) == 0 ? goBackWithMemory(() -> stepWall(60)) : goBack();
    goOn(random.nextInt(2));
    returnTo(abandoned);
  }

  void playWithAYoungSnapshotOfMemory() {
    playWithMemory(() -> stepWall(10));
  }

  void playWithAYoungSnapshotThatLooksLikeAPause() {
    playWithMemory(() -> {
      process.pause();
      world.runFor(Duration.ofSeconds(10));
      process.resume();
    });
  }

  private void playWithMemory(Runnable ageing) {
    begin();
    Moment abandoned = goBackWithMemory(ageing);
    goOn(0);
    returnTo(abandoned);
  }

  private void stepWall(int seconds) {
    process.clock().stepWall(Duration.ofSeconds(seconds));
  }

  /** The snapshot is of running machines, so no leap lies between it and the writes that follow. */
  void playWithALiveSnapshot() {
    begin();
    Moment snapshot = now();
    goOn(0);
    returnTo(snapshot);
  }

  /** Plants a bug: a replica keeps only the first point that it hears of after each leap. */
  TwoHistories keepingFirstPoints() {
    keepsFirst = true;
    return this;
  }

  private void begin() {
    found(3);
    nodes.forEach(node -> writes.put(node, List.of()));
    assertThat(write()).isTrue();
  }

  private void returnTo(Moment abandoned) {
    int revocation = lastWrite;

    nodes.forEach(Node::kill);
    Node keeper = node(random.nextInt(nodes.size()));
    List<Node> returning =
        nodes.stream().filter(it -> !it.equals(keeper)).limit(1 + random.nextInt(3)).toList();
    restore(abandoned, returning);
    nodes.stream().filter(it -> !it.equals(keeper) || random.nextInt(3) == 0).forEach(Node::start);
    for (int step = 0; step < 6; step++) {
      world.runFor(Duration.ofMillis(random.nextLong(CALM.toMillis())));
      write();
      assertThat(writes.get(keeper)).as("what the keeper has").contains(revocation);
      Node victim = node(random.nextInt(nodes.size()));
      victim.reachable = random.nextInt(4) > 0;
      if (random.nextBoolean()) {
        victim.start();
      }
    }

    nodes.forEach(node -> node.reachable = true);
    nodes.stream().filter(node -> node.admission == null).forEach(Node::start);
    world.runFor(CALM);
    if (write()) {
      assertThat(nodes)
          .as("the group goes on")
          .filteredOn(node -> writes.get(node).contains(lastWrite))
          .allMatch(node -> writes.get(node).contains(revocation));
    }
    assertThat(writes.get(keeper)).as("what the keeper has").contains(revocation);
  }

  private Moment goBack() {
    Moment snapshot = now();
    goOn(random.nextInt(3));
    Moment abandoned = now();
    nodes.forEach(Node::kill);
    process.clock().stepWall(Duration.ofHours(random.nextBoolean() ? 1 : -1));
    restore(snapshot, nodes);
    nodes.forEach(Node::start);
    world.runFor(CALM);
    return abandoned;
  }

  /** Admission hears nothing of the abandoned writes, so it is as the snapshot had it. */
  private Moment goBackWithMemory(Runnable ageing) {
    Moment snapshot = now();
    goOn(0);
    Moment abandoned = now();
    restore(snapshot, nodes);
    ageing.run();
    settle();
    // Followers give up on a leader that is silent.
    nodes.stream()
        .filter(it -> !it.member.name().equals(it.leader))
        .forEach(it -> it.leader = null);
    world.runFor(CALM);
    return abandoned;
  }

  private void goOn(int powerCuts) {
    for (int cut = 0; cut <= powerCuts; cut++) {
      if (cut > 0) {
        nodes.forEach(Node::start);
        world.runFor(CALM);
      }
      for (int count = random.nextInt(3); count >= 0; count--) {
        assertThat(write()).isTrue();
      }
    }
  }

  /** Plays Raft as far as admission lets it, and says whether a write was acknowledged. */
  private boolean write() {
    List<Node> order = new ArrayList<>(followers().toList());
    Collections.shuffle(order, random);
    return order.stream()
        .filter(node -> node.member.name().equals(node.leader))
        .findFirst()
        .or(() -> order.stream().filter(this::elect).findFirst())
        .filter(this::append)
        .isPresent();
  }

  private boolean elect(Node candidate) {
    long term = followers().mapToLong(node -> node.disk.term()).max().orElse(0) + 1;
    LogPoint last = candidate.disk.last();
    List<Node> voters =
        hearing(term)
            .filter(node -> node.admission.mayVoteFor(last) && last.reaches(node.disk.last()))
            .toList();
    if (!candidate.admission.mayStand() || 2 * voters.size() <= nodes.size()) {
      return false;
    }
    voters.forEach(node -> node.raiseTerm(term));
    candidate.leader = candidate.member.name();
    return true;
  }

  private boolean append(Node leader) {
    String name = leader.member.name();
    LogPoint entry = new LogPoint(leader.disk.term(), leader.disk.last().index() + 1);
    Ancestry log = leader.disk.log().then(entry);
    List<Integer> content =
        Stream.concat(writes.get(leader).stream(), Stream.of(++lastWrite)).toList();
    List<Node> stored = new ArrayList<>();
    for (int attempt = 0; attempt < 2 && name.equals(leader.leader); attempt++) {
      for (Node node : hearing(entry.term()).toList()) {
        if (!stored.contains(node)
            && (node.equals(leader) || node.admission.mayTakeFrom(name, entry.term()))) {
          node.disk = new Disk(node.disk.roster(), entry.term(), log);
          node.leader = name;
          writes.put(node, content);
          stored.add(node);
        }
      }
      world.runFor(Duration.ofMillis(1));
    }
    if (2 * stored.size() <= nodes.size() || entry.term() < promisedTerm) {
      leader.leader = null;
      stored.forEach(node -> node.leader = null);
      return false;
    }
    acknowledged = entry;
    stored.stream()
        .filter(node -> !keepsFirst || Boot.isLeap(node.remembered.term(), entry.term()))
        .forEach(node -> node.remembered = entry);
    return true;
  }

  private Stream<Node> hearing(long term) {
    followers().toList().forEach(node -> node.admission.noteTerm(term));
    return followers().filter(node -> node.disk.term() <= term);
  }

  @Override
  boolean isLevelWith(Node follower, Ancestry log) {
    return follower.disk.log().equals(log);
  }

  private Moment now() {
    return new Moment(
        nodes.stream().map(it -> new Copy(it.disk, it.remembered, writes.get(it))).toList(),
        acknowledged,
        promisedTerm);
  }

  private void restore(Moment moment, List<Node> chosen) {
    acknowledged = moment.acknowledged();
    promisedTerm = moment.promisedTerm();
    for (Node node : chosen) {
      Copy copy = moment.copies().get(nodes.indexOf(node));
      node.disk = copy.disk();
      node.remembered = copy.remembered();
      writes.put(node, copy.writes());
    }
  }
}
