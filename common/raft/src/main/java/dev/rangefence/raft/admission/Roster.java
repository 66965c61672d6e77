package dev.rangefence.raft.admission;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.time.Clock;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.admission.AddressBook.Presence;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who holds each name in a group: the highest {@link Boot} that this replica has heard of. Every
 * message between replicas carries the sender's boots, and counts only if {@link #accept} passes
 * it. It is answered only once what it taught is {@linkplain #stored stored}. One loop uses a
 * roster.
 */
public final class Roster {
  /** Beyond this many names, the former members that started longest ago are forgotten. */
  private static final int MAX_BOOTS = 16;

  /**
   * A roster on disk.
   *
   * @param address where the node last was. An intact disk keeps the one at which it was last a
   *     full member
   * @param lineage drawn when the group was founded (see {@link Lineage}); 0 until known
   * @param founders the first voters, who stand until the log names any
   */
  public record Image(
      String node,
      @Nullable Address address,
      long lineage,
      DiskState disk,
      List<Boot> boots,
      List<String> founders,
      List<Member> peers) {

    public static Image blank(Member self) {
      return new Image(self.name(), null, 0, DiskState.NEW, List.of(), List.of(), List.of());
    }
  }

  private final Member self;
  private final AddressBook addresses;
  private final List<Address> seeds;
  private volatile List<String> founders;
  private final Function<Image, CompletableFuture<Boolean>> writer;
  private final Map<String, Long> numbers = new TreeMap<>();

  private long lineage;
  private long formerLineage;
  private DiskState disk;
  private Address home;
  private List<Boot> boots = List.of();
  private List<String> voters = List.of();

  /** This replica's next boot number, which it must not show before it is durable. */
  private long drawn;

  /** The highest number that another process has used under this name. */
  private long rival;

  private Image durable;
  private CompletableFuture<Boolean> lastSave = completedFuture(true);
  private @Nullable CompletableFuture<Boolean> queuedSave;

  /**
   * @param members whom the replica was told of at this start
   * @param writer stores an image, and says on the loop whether that worked
   */
  public Roster(
      Member self,
      Image stored,
      List<Member> members,
      Clock clock,
      Function<Image, CompletableFuture<Boolean>> writer) {
    this.self = self;
    this.writer = writer;
    durable = stored;
    lineage = stored.lineage();
    disk = stored.disk();
    home = disk == DiskState.INTACT && stored.address() != null ? stored.address() : self.address();
    drawn = Boot.numberOf(self.name(), stored.boots());
    stored.boots().forEach(boot -> numbers.put(boot.name(), boot.number()));
    publish();

    List<String> names = members.stream().map(Member::name).toList();
    founders = names.contains(self.name()) ? names : stored.founders();
    seeds =
        Stream.concat(members.stream().map(Member::address), Stream.ofNullable(stored.address()))
            .toList();
    addresses = new AddressBook(self, clock);
    stored.peers().forEach(addresses::suggest);
    members.forEach(addresses::suggest);
  }

  public Member self() {
    return self;
  }

  public AddressBook addresses() {
    return addresses;
  }

  /** The voters, until the log names any. */
  public List<String> founders() {
    return founders;
  }

  /** Takes {@code names} for the founders unless it knows of any, and says whether it did. */
  public boolean nameFounders(List<String> names) {
    boolean wanted = founders.isEmpty() && names.contains(self.name());
    if (wanted) {
      founders = List.copyOf(names);
    }
    return wanted;
  }

  public long lineage() {
    return lineage;
  }

  /** In order of name. This replica's entry is its own boot, even if it knows of a later one. */
  public List<Boot> boots() {
    return boots;
  }

  /** Learns from a message, and says whether its sender is the latest holder of its name. */
  public boolean accept(String sender, long theirLineage, List<Boot> theirs) {
    if (isForeign(theirLineage)) {
      return false;
    }
    if (lineage == 0) {
      lineage = theirLineage;
    }
    if (!theirs.equals(boots)) {
      theirs.forEach(this::learn);
      publish();
    }
    return Boot.numberOf(sender, theirs) >= Boot.numberOf(sender, boots);
  }

  /** Completes once the boots are durable, which is at once unless one is new, or with false. */
  public CompletableFuture<Boolean> stored() {
    return durable.boots().equals(boots) ? completedFuture(true) : save();
  }

  /** Says, durably, what the disk is. */
  public CompletableFuture<Boolean> mark(DiskState state) {
    disk = state;
    home = self.address();
    return save();
  }

  /** Names the lineage that the disk had before its roster was deleted. Call it before any use. */
  public void noteFormerLineage(long former) {
    formerLineage = former;
  }

  /** Becomes an outdated disk of {@code successor}. The replica's data must be gone, durably. */
  public CompletableFuture<Boolean> startOver(long successor) {
    lineage = successor;
    numbers.clear();
    drawn = 0;
    rival = 0;
    publish();
    return mark(DiskState.BEHIND);
  }

  /** As {@link #accept}, for a message that also says where its sender is, and how far. */
  boolean meet(Member sender, long theirLineage, List<Boot> theirs, boolean admitted) {
    boolean current = accept(sender.name(), theirLineage, theirs);
    if (current) {
      addresses.saw(sender, admitted ? Presence.ADMITTED : Presence.STARTING);
    } else if (!isForeign(theirLineage)) {
      addresses.suggest(sender);
    }
    return current;
  }

  DiskState disk() {
    return disk;
  }

  DiskState reportedDisk() {
    return disk == DiskState.INTACT && !home.equals(self.address()) ? DiskState.MOVED : disk;
  }

  boolean isStateStored() {
    return durable.disk() == disk && home.equals(durable.address());
  }

  boolean isForeign(long otherLineage) {
    return lineage != 0 && otherLineage != 0 && lineage != otherLineage;
  }

  /** Whether it is this group, even if from before or after its rosters were deleted. */
  boolean isKin(long otherLineage) {
    return !isForeign(otherLineage) || Lineage.areRelated(lineage, otherLineage);
  }

  void found(RandomGenerator random) {
    lineage = Lineage.draw(formerLineage, random);
  }

  /** Whether another process has started under this name since this one's boot was drawn. */
  boolean isSuperseded() {
    return rival > ownNumber();
  }

  long ownNumber() {
    return numbers.getOrDefault(self.name(), 0L);
  }

  long highestNumber() {
    return numbers.values().stream().reduce(Math.max(rival, drawn), Math::max);
  }

  /**
   * Stores a new boot number, and shows it only once it is durable. If a peer learnt it sooner, a
   * crash would look like a rollback.
   */
  CompletableFuture<Boolean> boot(long number) {
    Invariant.check(number > highestNumber(), "boot numbers rise");
    drawn = number;
    return save()
        .thenApply(written -> {
          if (written) {
            numbers.put(self.name(), number);
            publish();
          }
          return written;
        });
  }

  /** Wherever a peer, or a twin of this replica, may be. */
  List<Address> addressesToAsk() {
    return Stream.concat(addresses.members().stream().map(Member::address), seeds.stream())
        .filter(address -> !address.equals(self.address()))
        .distinct()
        .toList();
  }

  void setVoters(List<String> names) {
    voters = names;
  }

  /** Stores all changes so far. Calls made during one write share the next. */
  CompletableFuture<Boolean> save() {
    if (queuedSave != null) {
      return queuedSave;
    }
    CompletableFuture<Boolean> previous = lastSave;
    CompletableFuture<Boolean> next = new CompletableFuture<>();
    lastSave = next;
    queuedSave = next;
    previous.thenRun(() -> write(next));
    return next;
  }

  private void learn(Boot boot) {
    if (boot.number() <= numbers.getOrDefault(boot.name(), 0L)) {
      return;
    }
    if (boot.name().equals(self.name())) {
      rival = Math.max(rival, boot.number());
      disk = DiskState.BEHIND;
    } else {
      numbers.put(boot.name(), boot.number());
      addresses.find(boot.name()).map(Member::address).ifPresent(addresses::doubt);
    }
  }

  private void publish() {
    numbers.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(self.name()) && !voters.contains(entry.getKey()))
        .sorted(Map.Entry.comparingByValue())
        .limit(Math.max(0, numbers.size() - MAX_BOOTS))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(numbers::remove);
    boots = asList(numbers);
  }

  private void write(CompletableFuture<Boolean> result) {
    queuedSave = null;
    Map<String, Long> kept = new TreeMap<>(numbers);
    if (drawn != 0) {
      kept.put(self.name(), drawn);
    }
    Image image =
        new Image(self.name(), home, lineage, disk, asList(kept), founders, addresses.members());
    if (image.equals(durable)) {
      result.complete(true);
      return;
    }
    writer
        .apply(image)
        .thenAccept(written -> {
          if (written) {
            durable = image;
          }
          result.complete(written);
        });
  }

  private static List<Boot> asList(Map<String, Long> numbers) {
    return numbers.entrySet().stream().map(it -> new Boot(it.getKey(), it.getValue())).toList();
  }
}
