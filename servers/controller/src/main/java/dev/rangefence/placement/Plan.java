package dev.rangefence.placement;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.placement.Decision.EndGroup;
import dev.rangefence.placement.Decision.Enrol;
import dev.rangefence.placement.Decision.Forget;
import dev.rangefence.placement.Decision.Learn;
import dev.rangefence.placement.Decision.PutGroups;
import dev.rangefence.placement.Decision.SetDraining;
import dev.rangefence.raft.Entry;
import dev.rangefence.raft.StateMachine;
import dev.rangefence.store.directory.Directory;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.TabletRoute;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Placement's replicated state: the storage nodes, the groups and the directory. */
final class Plan implements StateMachine<Decision, Boolean> {
  private static final int FORMAT_VERSION = 1;
  private static final String FILE = "placement";
  private static final Codec<Decision> DECISIONS = Codec.of(Decision.class);
  private static final Codec<Image> IMAGE = Codec.of(Image.class);

  record Node(String name, Address address, boolean draining) {}

  private record Image(
      int format,
      int nextGroup,
      List<Node> nodes,
      List<GroupPlan> groups,
      List<TabletRoute> tablets) {}

  final Map<String, Node> nodes = new TreeMap<>();
  final Map<Integer, GroupPlan> groups = new TreeMap<>();
  final Directory directory = new Directory();
  private final Consumer<Boolean> onLeading;
  private int nextGroup = 1;

  Plan(Consumer<Boolean> onLeading) {
    this.onLeading = onLeading;
  }

  /** Ids are never used twice. */
  int nextGroup() {
    return nextGroup;
  }

  Address addressOf(String node) {
    return requireNonNull(nodes.get(node)).address();
  }

  GroupRoute routeOf(GroupPlan group) {
    return new GroupRoute(group.id(), group.members().stream().map(this::addressOf).toList());
  }

  List<GroupPlan> groupsOn(String node) {
    return groups.values().stream().filter(group -> group.members().contains(node)).toList();
  }

  @Override
  public Codec<Decision> codec() {
    return DECISIONS;
  }

  @Override
  public void open(Path folder) {
    load(new Image(FORMAT_VERSION, 1, List.of(), List.of(), List.of()));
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
      case EndGroup(int id) -> groups.remove(id);
      case Learn(List<TabletRoute> tablets) -> tablets.forEach(directory::learn);
    }
  }

  private void put(GroupPlan group) {
    groups.put(group.id(), group);
    nextGroup = Math.max(nextGroup, group.id() + 1);
  }

  @Override
  public SnapshotWriter snapshot() {
    Image image =
        new Image(
            FORMAT_VERSION,
            nextGroup,
            List.copyOf(nodes.values()),
            List.copyOf(groups.values()),
            directory.routes(Interval.ALL));
    return folder -> Files.write(folder.resolve(FILE), IMAGE.encode(image));
  }

  @Override
  public void restore(Path folder) throws IOException {
    byte[] bytes = Files.readAllBytes(folder.resolve(FILE));
    int format = ByteBuffer.wrap(bytes).getInt();
    if (format != FORMAT_VERSION) {
      throw new IOException(
          "placement's snapshot is in format "
              + format
              + ", and this program reads only "
              + FORMAT_VERSION);
    }
    load(IMAGE.decode(bytes));
  }

  private void load(Image image) {
    nodes.clear();
    groups.clear();
    directory.clear();
    nextGroup = image.nextGroup();
    image.nodes().forEach(node -> nodes.put(node.name(), node));
    image.groups().forEach(this::put);
    image.tablets().forEach(directory::learn);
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
