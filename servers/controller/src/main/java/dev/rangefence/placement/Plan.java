package dev.rangefence.placement;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.placement.Decision.EndGroup;
import dev.rangefence.placement.Decision.Enrol;
import dev.rangefence.placement.Decision.Forget;
import dev.rangefence.placement.Decision.Learn;
import dev.rangefence.placement.Decision.PutGroups;
import dev.rangefence.placement.Decision.SetDraining;
import dev.rangefence.raft.Entry;
import dev.rangefence.raft.StateMachine;
import dev.rangefence.raft.disk.DamagedException;
import dev.rangefence.store.directory.Directory;
import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.TabletRoute;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Placement's replicated state: the storage nodes, the groups, the directory and the points. */
final class Plan implements StateMachine<Decision, Boolean> {
  private static final int FORMAT_VERSION = 2;
  private static final String FILE = "placement";

  /** Raft sums only what was written. Snapshots from before 0.4.1 lack this file. */
  private static final String SUM_FILE = "placement-sum";

  private static final Codec<Decision> DECISIONS = Codec.of(Decision.class);
  private static final Codec<Image> IMAGE = Codec.of(Image.class);

  record Node(String name, Address address, boolean draining) {}

  private record Image(
      int format,
      int nextGroup,
      List<Node> nodes,
      List<GroupPlan> groups,
      List<TabletRoute> tablets,
      List<Integer> ended,
      List<GroupPoint> points,
      List<String> witnesses,
      long backupMillis) {}

  /**
   * It had no points, and took any group that it did not list below {@code nextGroup} for ended.
   */
  private record Format1(
      int format,
      int nextGroup,
      List<Node> nodes,
      List<GroupPlan> groups,
      List<TabletRoute> tablets) {
    Image upgrade() {
      List<Integer> ended =
          IntStream.range(1, nextGroup)
              .filter(id -> groups.stream().noneMatch(group -> group.id() == id))
              .boxed()
              .toList();
      return new Image(
          FORMAT_VERSION, nextGroup, nodes, groups, tablets, ended, List.of(), List.of(), 0);
    }
  }

  final Map<String, Node> nodes = new TreeMap<>();
  final Map<Integer, GroupPlan> groups = new TreeMap<>();
  final Directory directory = new Directory();
  final Set<Integer> ended = new TreeSet<>();
  final NavigableMap<Integer, GroupPoint> points = new TreeMap<>();
  final Set<String> witnesses = new TreeSet<>();
  private final Consumer<Boolean> onLeading;
  private int nextGroup = 1;
  private long backupMillis;

  Plan(Consumer<Boolean> onLeading) {
    this.onLeading = onLeading;
  }

  /** Ids are never used twice. */
  int nextGroup() {
    return nextGroup;
  }

  /** The instant of the last whole backup, since 1970, or 0. */
  long backupMillis() {
    return backupMillis;
  }

  Address addressOf(String node) {
    return requireNonNull(nodes.get(node)).address();
  }

  GroupRoute routeOf(GroupPlan group) {
    return new GroupRoute(group.id(), group.members().stream().map(this::addressOf).toList());
  }

  /** Whether the directory sends any position to the group. */
  boolean routesTo(int group) {
    return directory.routes(Interval.ALL).stream().anyMatch(route -> route.group() == group);
  }

  /** Whether the group is in the plan, or was. */
  boolean knows(int group) {
    return groups.containsKey(group) || ended.contains(group);
  }

  GroupPoint pointOf(int group) {
    return points.getOrDefault(group, GroupPoint.none(group));
  }

  Fate fateOf(int group) {
    return Fate.of(pointOf(-group));
  }

  /**
   * See {@link KeylessGroups}. Points only rise, so this is kept as a count in the promise of the
   * fate's point, which is odd while the suspicion stands.
   */
  boolean suspects(int group) {
    return groups.containsKey(group) && pointOf(-group).promisedTerm() % 2 == 1;
  }

  Decision toggleSuspicion(int group) {
    return Decision.Witnessed.of(GroupPoint.promise(-group, pointOf(-group).promisedTerm() + 1));
  }

  Predecessor predecessor() {
    return Predecessor.of(pointOf(Predecessor.GROUP));
  }

  /** What shows another history than this plan's, and has not been disowned (G18). */
  Dispute dispute() {
    List<Fate> contested =
        points.headMap(0, false).descendingMap().values().stream()
            .map(Fate::of)
            .filter(fate ->
                suspects(fate.group())
                    || switch (fate.kind()) {
                      case STRANGER -> !knows(fate.group());
                      case RIVAL -> !ended.contains(fate.group());
                      case OUTLIVED -> true;
                      case NONE, GIVEN_UP, RETIRED, ABANDONED, DISOWNED -> false;
                    })
            .toList();
    Predecessor older = predecessor();
    return new Dispute(contested, older.standing() == Predecessor.Standing.HEARD ? older : null);
  }

  List<GroupPlan> groupsOn(String node) {
    return groups.values().stream().filter(group -> group.members().contains(node)).toList();
  }

  @Override
  public Codec<Decision> codec() {
    return DECISIONS;
  }

  /** The state is small whatever users store, and a full disk is cured only by more commands. */
  @Override
  public boolean needsRoom(Decision decision) {
    return false;
  }

  @Override
  public void open(Path folder) {
    load(
        new Image(
            FORMAT_VERSION,
            1,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            0));
  }

  @Override
  public List<Boolean> apply(List<Entry<Decision>> entries) {
    entries.forEach(entry -> apply(entry.command()));
    return Collections.nCopies(entries.size(), true);
  }

  private void apply(Decision decision) {
    switch (decision) {
      case Enrol(String name, Address address) ->
          nodes.compute(name, (_, old) -> new Node(name, address, old != null && old.draining()));
      case SetDraining(String name, boolean draining) ->
          nodes.computeIfPresent(name, (_, old) -> new Node(name, old.address(), draining));
      case Forget(String name) -> {
        if (groupsOn(name).isEmpty()) {
          nodes.remove(name);
        }
      }
      case PutGroups(List<GroupPlan> plans) -> plans.forEach(this::put);
      case EndGroup(int id) -> end(id);
      case Decision.KeepOnly(List<Integer> kept, int next) ->
          IntStream.range(1, next).filter(id -> !kept.contains(id)).forEach(this::end);
      case Decision.Witnessed(List<GroupPoint> risen, List<String> joined, List<String> left) -> {
        risen.forEach(this::raise);
        witnesses.addAll(joined);
        left.forEach(witnesses::remove);
      }
      case Learn(List<TabletRoute> tablets) -> tablets.forEach(directory::learn);
      case Decision.NoteBackup(long instantMillis) -> backupMillis = instantMillis;
    }
  }

  private void end(int group) {
    groups.remove(group);
    points.remove(group);
    ended.add(group);
    noteUsed(group);
  }

  private void put(GroupPlan group) {
    groups.put(group.id(), group);
    ended.remove(group.id());
    noteUsed(group.id());
  }

  /** A plan that was restored or rebuilt may hear of a group from a witness first. */
  private void raise(GroupPoint point) {
    if (!ended.contains(point.group())) {
      points.merge(point.group(), point, GroupPoint::merge);
      noteUsed(point.group());
    }
  }

  private void noteUsed(int group) {
    nextGroup = Math.max(nextGroup, group + 1);
  }

  /** Throws if the plan contradicts itself. */
  void checkInvariants() {
    for (GroupPlan group : groups.values()) {
      List<String> members = group.members();
      Invariant.check(group.id() < nextGroup && !ended.contains(group.id()), "an id is used once");
      Invariant.check(nodes.keySet().containsAll(members), "every member has an address");
      Invariant.check(Set.copyOf(members).size() == members.size(), "members are distinct");
      Invariant.check(
          group.leaving() == null || members.contains(group.leaving()), "only a member leaves");
    }
  }

  @Override
  public SnapshotWriter snapshot() {
    Image image =
        new Image(
            FORMAT_VERSION,
            nextGroup,
            List.copyOf(nodes.values()),
            List.copyOf(groups.values()),
            directory.routes(Interval.ALL),
            List.copyOf(ended),
            List.copyOf(points.values()),
            List.copyOf(witnesses),
            backupMillis);
    return folder -> {
      byte[] bytes = IMAGE.encode(image);
      Files.write(folder.resolve(SUM_FILE), sumOf(bytes));
      Files.write(folder.resolve(FILE), bytes);
    };
  }

  private static byte[] sumOf(byte[] image) {
    CRC32C sum = new CRC32C();
    sum.update(image);
    return ByteBuffer.allocate(Integer.BYTES).putInt((int) sum.getValue()).array();
  }

  @Override
  public void restore(Path folder) throws IOException {
    byte[] bytes = Files.readAllBytes(folder.resolve(FILE));
    Path sum = folder.resolve(SUM_FILE);
    if (Files.exists(sum) && !Arrays.equals(Files.readAllBytes(sum), sumOf(bytes))) {
      throw new DamagedException(folder.resolve(FILE), "its checksum is wrong");
    }
    int format = ByteBuffer.wrap(bytes).getInt();
    if (format != FORMAT_VERSION && format != 1) {
      throw new IOException(
          "placement's snapshot is in format "
              + format
              + ", and this program reads up to "
              + FORMAT_VERSION);
    }
    load(format == 1 ? Codec.of(Format1.class).decode(bytes).upgrade() : IMAGE.decode(bytes));
  }

  private void load(Image image) {
    nodes.clear();
    groups.clear();
    directory.clear();
    ended.clear();
    points.clear();
    witnesses.clear();
    nextGroup = image.nextGroup();
    backupMillis = image.backupMillis();
    image.nodes().forEach(node -> nodes.put(node.name(), node));
    image.groups().forEach(this::put);
    image.tablets().forEach(directory::learn);
    ended.addAll(image.ended());
    image.points().forEach(this::raise);
    witnesses.addAll(image.witnesses());
  }

  @Override
  public void onLead() {
    onLeading.accept(true);
  }

  @Override
  public void onStepDown() {
    onLeading.accept(false);
  }
}
