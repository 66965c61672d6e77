package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import dev.rangefence.core.Address;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A real group in this process. It remembers what was acknowledged, to hold replicas to it. */
final class TestGroup implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(60);

  final RaftSettings settings;
  final Supplier<Diary> machines;
  final List<TestNode> nodes = new CopyOnWriteArrayList<>();
  final Set<String> cutOff = ConcurrentHashMap.newKeySet();
  final TestWitness witness = new TestWitness();
  final List<String> acknowledged = new CopyOnWriteArrayList<>();

  /** Picks, by caller and message, requests and replies to lose. */
  volatile BiPredicate<TestNode, Object> losing = (caller, message) -> false;

  /** While it is set, no other node's requests for votes arrive. */
  private volatile TestNode onlyCandidate;

  private final Path root;
  private final int founders;
  private int attempts;

  TestGroup(Path root) throws IOException {
    this(root, 3, RaftSettings.defaults(), Diary::new);
  }

  TestGroup(Path root, int founders, RaftSettings settings, Supplier<Diary> machines)
      throws IOException {
    this(root, founders, settings, machines, List.of());
  }

  /** {@code earlier} is what the folders under {@code root} have had acknowledged. */
  TestGroup(
      Path root,
      int founders,
      RaftSettings settings,
      Supplier<Diary> machines,
      List<String> earlier)
      throws IOException {
    acknowledged.addAll(earlier);
    attempts = earlier.size();
    this.root = root;
    this.founders = founders;
    this.settings = settings;
    this.machines = machines;
    for (int i = 0; i < founders; i++) {
      newNode();
    }
    nodes.forEach(node -> node.open(founders()));
    if (founders > 0) {
      awaitAgreement();
    }
  }

  TestNode newNode() throws IOException {
    String name = "node-" + (nodes.size() + 1);
    return newNode(name, root.resolve(name));
  }

  /** Another process may have {@code name} already. */
  TestNode newNode(String name, Path folder) throws IOException {
    TestNode node = new TestNode(this, name, folder);
    node.listen();
    nodes.add(node);
    return node;
  }

  List<Member> founders() {
    return nodes.stream().limit(founders).map(node -> node.member).toList();
  }

  boolean loses(TestNode caller, Address to, Object message) {
    return isCutOff(caller)
        || nodes.stream()
            .anyMatch(it -> it.member.address().equals(to) && (isCutOff(it) || it.firewalled))
        || isARivalsCandidacy(caller, message)
        || losing.test(caller, message);
  }

  private boolean isARivalsCandidacy(TestNode caller, Object message) {
    TestNode candidate = onlyCandidate;
    return candidate != null
        && !candidate.equals(caller)
        && message instanceof RaftMessage.Call call
        && call.request().message() instanceof RequestVoteRequest;
  }

  Duration delay(TestNode caller, Address to) {
    return nodes.stream()
        .filter(it -> it.equals(caller) || it.member.address().equals(to))
        .map(it -> it.delay)
        .max(Duration::compareTo)
        .orElse(Duration.ZERO);
  }

  TestNode leader() {
    await("a leader", () -> findLeader().isPresent());
    return findLeader().orElseGet(this::leader);
  }

  /** Returns the leader. If a stall ends its term, it alone can win the next. */
  TestNode holdTheLead() {
    TestNode leader = leader();
    onlyCandidate = leader;
    return leader;
  }

  void freeTheLead() {
    onlyCandidate = null;
  }

  /** The running nodes other than {@code node}. */
  List<TestNode> others(TestNode node) {
    return nodes.stream().filter(it -> it.running() && !it.equals(node)).toList();
  }

  /** Has {@code count} new lines acknowledged, by whoever leads. */
  void write(int count, int paddingBytes) {
    int goal = acknowledged.size() + count;
    await(
        "writes",
        () -> {
          while (acknowledged.size() < goal) {
            String text = "line " + ++attempts;
            TestNode leader = leader();
            if (!(leader.submit(text, paddingBytes).join() instanceof Outcome.Applied)
                || !witness.accepts(leader.replica)) {
              return false;
            }
            acknowledged.add(text);
          }
          return true;
        });
  }

  /** Waits until all who are reachable are well and agree, and checks that nothing was lost. */
  void awaitAgreement() {
    await(
        "agreement",
        () -> {
          List<String> lines = new ArrayList<>(leader().diary.lines);
          return reachable().stream()
              .allMatch(
                  it -> it.trouble() == null && lines.equals(new ArrayList<>(it.diary.lines)));
        });
    List<String> lines = new ArrayList<>(leader().diary.lines);
    assertThat(lines).doesNotHaveDuplicates();
    lines.retainAll(Set.copyOf(acknowledged));
    assertThat(lines).isEqualTo(acknowledged);
  }

  /** Gives those who are reachable the time for many elections, and checks that none is won. */
  void assertNobodyLeads() {
    long end = System.nanoTime() + settings.electionTimeout().multipliedBy(3).toNanos();
    await(
        "the end of the watch",
        () -> {
          assertThat(findLeader().map(node -> node.name)).isEmpty();
          return System.nanoTime() - end > 0;
        });
  }

  void await(String what, BooleanSupplier condition) {
    long end = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - end > 0) {
        fail(
            "waited in vain for %s: %s",
            what, reachable().stream().map(it -> it.name + " " + it.replica.status()).toList());
      }
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }

  @Override
  public void close() {
    nodes.forEach(TestNode::kill);
  }

  private boolean isCutOff(TestNode node) {
    return node.frozen || cutOff.contains(node.name);
  }

  private List<TestNode> reachable() {
    return nodes.stream().filter(it -> it.running() && !isCutOff(it)).toList();
  }

  private Optional<TestNode> findLeader() {
    return reachable().stream()
        .filter(node -> node.replica != null && node.replica.leading())
        .findFirst();
  }
}
