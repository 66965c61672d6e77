package dev.rangefence.raft.history;

import static dev.rangefence.raft.history.Violation.Check.RECOVERY;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.admission.Copies;
import dev.rangefence.raft.history.Sequence.Prefix;
import dev.rangefence.raft.history.Sequence.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One real group under load, with what an operator or bad luck can do to it. The seed fixes every
 * choice, but not the timing.
 */
public final class Trial implements AutoCloseable {
  /** Promise 4. */
  private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(30);

  /** Long enough for a few elections, in a group that may rightly refuse to hold any. */
  private static final Duration CHANCE = Duration.ofSeconds(5);

  private static final int SOME_WRITES = 10;

  final RandomGenerator random;
  final History history = new History();
  final Fabric fabric = new Fabric();
  final Witness witness = new Witness();
  final boolean machinesKeepFiles;
  final Bytes padding;

  private final Path root;
  private final List<String> founders = new ArrayList<>();
  private final Map<String, Address> addresses = new HashMap<>();

  /** By name, the latest process of each node that the operator counts as a member. */
  private final Map<String, NodeProcess> members = new TreeMap<>();

  private final Map<String, List<DiskImage>> images = new HashMap<>();
  private final List<NodeProcess> processes = new ArrayList<>();
  private final List<String> log = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private volatile boolean underLoad = true;
  private int serial;

  private Trial(Path root, long seed) {
    this.root = root;
    this.random = new SplittableRandom(seed);
    this.machinesKeepFiles = random.nextBoolean();
    this.padding = Bytes.wrap(new byte[random.nextBoolean() ? 1000 : 20_000]);
  }

  /**
   * Founds a group and tells it the stories, and says what went wrong, or null. It takes only JDK
   * types, for other class loaders.
   *
   * @param stories by name; one that does not fit the group's size by then is passed over
   */
  public static @Nullable String failureOf(Path root, long seed, int size, List<String> stories)
      throws IOException {
    try (Trial trial = new Trial(Files.createTempDirectory(root, "trial"), seed)) {
      try {
        trial.found(size);
        for (String name : stories) {
          Story story = Story.valueOf(name);
          if (story.fits(trial.members.size())) {
            trial.note(name);
            story.tell(trial);
            trial.settle();
          }
        }
        return null;
      } catch (Violation violation) {
        return violation.getMessage() + "\n" + String.join("\n", trial.log);
      }
    }
  }

  private void found(int size) throws IOException {
    for (int i = 0; i < size; i++) {
      founders.add(newName());
    }
    for (String name : founders) {
      members.put(name, launch(name, addresses.get(name), newFolder()));
    }
    settle();
  }

  /** While clients are idle the witness learns nothing, so it lets an old disk in. */
  void load(boolean on) {
    note(on ? "clients resume" : "clients go idle");
    underLoad = on;
    runFor(Duration.ofMillis(100));
  }

  /**
   * Until the group next settles, it must be safe by its own rules. That is too much to ask if it
   * was founded alone: only a witness can tell its wiped founder from a first start.
   */
  void blindTheWitness() {
    witness.blind(founders.size() > 1);
  }

  boolean underLoad() {
    return underLoad;
  }

  List<NodeProcess> members() {
    return List.copyOf(members.values());
  }

  List<NodeProcess> allBut(NodeProcess member) {
    return members.values().stream().filter(it -> !it.equals(member)).toList();
  }

  /** The members in a random order, in which the leader is first half of the time. */
  List<NodeProcess> shuffled() {
    List<NodeProcess> order = new ArrayList<>(members());
    Collections.shuffle(order, random);
    NodeProcess leader = leader();
    order.remove(leader);
    order.add(random.nextBoolean() ? 0 : random.nextInt(order.size() + 1), leader);
    return order;
  }

  NodeProcess leader() {
    require("a leader", () -> findLeader().isPresent());
    return findLeader().orElseGet(this::leader);
  }

  void crash(Collection<NodeProcess> victims) throws IOException {
    note("crash " + victims);
    for (NodeProcess victim : victims) {
      victim.crash();
    }
  }

  /** Starts the member with the settings that it had at first, on whatever its folder holds. */
  NodeProcess restart(NodeProcess member) throws IOException {
    member.crash();
    return seat(member.name(), member.folder);
  }

  /** Starts a member of the same name on an empty folder, and leaves the old process as it is. */
  NodeProcess replace(NodeProcess member) throws IOException {
    note("replace " + member);
    return seat(member.name(), newFolder());
  }

  /**
   * Starts a second process on a copy of the member's folder, which cannot tell that it has moved.
   */
  NodeProcess twin(NodeProcess member, DiskImage image) throws IOException {
    note("copy " + member);
    Path copy = newFolder();
    image.restoreTo(copy, false);
    Address address = newAddress();
    Copies.settle(copy, new Member(member.name(), address));
    return launch(member.name(), address, copy);
  }

  /** Like {@link #twin}, but the copy is left as it is, and so knows that it has moved. */
  NodeProcess twinElsewhere(NodeProcess member, DiskImage image) throws IOException {
    note("copy " + member);
    Path copy = newFolder();
    image.restoreTo(copy, false);
    return launch(member.name(), newAddress(), copy);
  }

  /** Makes {@code process} the one of its name that the operator means to keep. */
  void keep(NodeProcess process) {
    addresses.put(process.name(), process.member.address());
    members.put(process.name(), process);
  }

  /** Takes effect when the member next starts. */
  void assign(NodeProcess member, Address address) {
    addresses.put(member.name(), address);
  }

  Address newAddress() {
    return new Address("host-" + ++serial, 7000);
  }

  DiskImage backUp(NodeProcess member) throws IOException {
    DiskImage image = member.image();
    List<DiskImage> all = images.computeIfAbsent(member.name(), _ -> new ArrayList<>());
    note("back up " + member + " as image " + all.size());
    all.add(image);
    return image;
  }

  List<DiskImage> backUp(List<NodeProcess> some) throws IOException {
    List<DiskImage> taken = new ArrayList<>();
    for (NodeProcess member : some) {
      taken.add(backUp(member));
    }
    return taken;
  }

  /** Every backup of a node of this name, the oldest first. */
  List<DiskImage> backupsOf(NodeProcess member) {
    return images.getOrDefault(member.name(), List.of());
  }

  NodeProcess rollBack(NodeProcess member, DiskImage image, boolean sameInodes) throws IOException {
    note(
        "roll %s back to image %d, with %s inodes"
            .formatted(member, backupsOf(member).indexOf(image), sameInodes ? "its" : "new"));
    member.crash();
    image.restoreTo(member.folder, sameInodes);
    return restart(member);
  }

  /** Rolls every member back in place, to one image each. */
  void rollBack(List<DiskImage> oneEach) throws IOException {
    List<NodeProcess> all = members();
    for (int i = 0; i < all.size(); i++) {
      rollBack(all.get(i), oneEach.get(i), true);
    }
  }

  /** Starts a new node, which belongs to the group once it is {@linkplain #add added}. */
  NodeProcess newcomer() throws IOException {
    return seat(newName(), newFolder());
  }

  void add(NodeProcess newcomer) {
    note("add " + newcomer);
    require(newcomer + " to be added", () -> succeeds(it -> it.add(newcomer.member)));
  }

  void remove(NodeProcess member) {
    note("remove " + member);
    require(member + " to be removed", () -> succeeds(it -> it.remove(member.name())));
    members.remove(member.name());
  }

  /** Requires that the group commits and passes barriers, as it is. */
  void requireProgress() {
    require("writes and reads", progress());
  }

  /** Lets the group commit, should it be willing to. */
  void giveAChance() {
    note(await(CHANCE, progress()) ? "the group commits" : "the group waits");
  }

  /** Gives {@code process} the time to lead or to catch up, should the group let it. */
  void giveAChanceTo(NodeProcess process) {
    giveAChanceUntil(() -> process.replica.status().trouble() == null);
    note(process + " says " + process.replica.status());
  }

  void giveAChanceUntil(BooleanSupplier happened) {
    await(CHANCE, happened);
  }

  void runFor(Duration time) {
    await(time, () -> false);
  }

  /** Ends all cuts and pauses. */
  void heal() {
    note("heal");
    fabric.heal();
    processes.forEach(NodeProcess::resume);
  }

  /**
   * Ends all faults, and requires that the group works and that its members agree. Processes that
   * are no members any more are ended first.
   */
  void settle() throws IOException {
    heal();
    underLoad = true;
    for (NodeProcess process : List.copyOf(processes)) {
      if (!members.containsValue(process)) {
        process.crash();
      } else if (!process.alive()) {
        restart(process);
      }
    }
    processes.retainAll(members.values());
    requireProgress();
    require("every member to be a sound voter", () -> members().stream().allMatch(this::sound));
    requireProgress();
    underLoad = false;
    require(
        "the members to agree",
        () -> members().stream().map(it -> it.sequence.whole()).distinct().count() == 1);
    int reach = history.reach();
    history.compareWith(leader().sequence.ids(), reach);
    underLoad = true;
    witness.blind(false);
    history.check();
  }

  void note(String event) {
    log.add(
        "%6.2f s, %5d writes: %s"
            .formatted(
                (System.nanoTime() - startNanos) / 1e9, history.acknowledgedWrites(), event));
  }

  @Override
  public void close() throws IOException {
    processes.forEach(NodeProcess::resume);
    for (NodeProcess process : processes) {
      process.crash();
    }
    Folders.delete(root);
  }

  private boolean sound(NodeProcess member) {
    return member.replica.status().trouble() == null
        && member.replica.membership().voters().stream()
            .map(Member::name)
            .sorted()
            .toList()
            .equals(List.copyOf(members.keySet()));
  }

  private boolean succeeds(Function<Replica<Write, Prefix>, CompletableFuture<Boolean>> change) {
    return leader()
        .call(change)
        .completeOnTimeout(false, RECOVERY_LIMIT.toSeconds(), SECONDS)
        .join();
  }

  private Optional<NodeProcess> findLeader() {
    return members().stream()
        .filter(it -> it.running() && it.replica.leading())
        .max(Comparator.comparingLong(it -> it.replica.status().term()));
  }

  private BooleanSupplier progress() {
    int writes = history.acknowledgedWrites() + SOME_WRITES;
    long reads = history.passedBarriers();
    return () -> history.acknowledgedWrites() >= writes && history.passedBarriers() > reads;
  }

  private NodeProcess seat(String name, Path folder) throws IOException {
    NodeProcess process = launch(name, addresses.get(name), folder);
    members.put(name, process);
    // Placement tells a group's replicas where their peers are.
    List<Member> all =
        members.keySet().stream().map(it -> new Member(it, addresses.get(it))).toList();
    members.values().forEach(member -> member.replica.locate(all));
    return process;
  }

  private NodeProcess launch(String name, Address address, Path folder) throws IOException {
    List<Member> settings =
        founders.contains(name)
            ? founders.stream()
                .map(it -> new Member(it, it.equals(name) ? address : addresses.get(it)))
                .toList()
            : List.of();
    String label = name + "." + ++serial;
    note("start " + label + " on " + folder.getFileName() + " at " + address.host());
    NodeProcess process = new NodeProcess(this, label, new Member(name, address), folder, settings);
    processes.add(process);
    fabric.listen(process);
    return process;
  }

  private String newName() {
    String name = "node-" + (addresses.size() + 1);
    addresses.put(name, newAddress());
    return name;
  }

  private Path newFolder() {
    return root.resolve("folder-" + ++serial);
  }

  private void require(String what, BooleanSupplier condition) {
    if (!await(RECOVERY_LIMIT, condition)) {
      List<String> states =
          processes.stream()
              .filter(NodeProcess::alive)
              .map(it -> it + " " + it.replica.status())
              .toList();
      throw new Violation(RECOVERY, "waited in vain for " + what + ": " + states);
    }
  }

  private boolean await(Duration patience, BooleanSupplier condition) {
    long endNanos = System.nanoTime() + patience.toNanos();
    while (!condition.getAsBoolean()) {
      history.check();
      if (System.nanoTime() - endNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
    return true;
  }
}
