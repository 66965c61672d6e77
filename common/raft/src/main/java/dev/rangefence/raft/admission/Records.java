package dev.rangefence.raft.admission;

import dev.rangefence.core.time.Clock;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.admission.Ledger.Acquaintance;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A replica's {@link Ledger} in memory, which is also its address book. One loop changes it. */
public final class Records {
  private static final long STRANGER_MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

  private final Member self;
  private final Clock clock;
  private final Function<Ledger, CompletableFuture<Boolean>> writer;
  private final List<String> founders;
  private final Map<String, Acquaintance> peers = new ConcurrentSkipListMap<>();
  private final Map<String, Long> metNanos = new HashMap<>();
  private Ledger durable;
  private CompletableFuture<Boolean> lastSave = CompletableFuture.completedFuture(true);
  private @Nullable CompletableFuture<Boolean> queuedSave;

  long lineage;
  Standing standing;
  Mark own;

  /**
   * @param members whom the replica was told of at this start
   * @param writer stores a ledger, and says on the loop whether that worked
   */
  public Records(
      Member self,
      Ledger stored,
      List<Member> members,
      Clock clock,
      Function<Ledger, CompletableFuture<Boolean>> writer) {
    this.self = self;
    this.clock = clock;
    this.writer = writer;
    durable = stored;
    lineage = stored.lineage();
    standing = stored.standing();
    own = stored.own();
    List<String> names = members.stream().map(Member::name).toList();
    founders = names.contains(self.name()) ? names : stored.founders();
    stored.peers().forEach(peer -> peers.put(peer.member().name(), peer));
    members.forEach(this::meet);
  }

  public Member self() {
    return self;
  }

  /**
   * The voters, until the log names any. A lone founder that has met peers gets none: if its log is
   * empty then it has lost it, and must not elect itself.
   */
  public List<String> founders() {
    return foundedAlone() && !peers.isEmpty() ? List.of() : founders;
  }

  /** Whether this replica knows of no peer, and is not just waiting to be added to a group. */
  public boolean seemsAlone() {
    return peers.isEmpty() && (lineage != 0 || foundedAlone());
  }

  public long lineage() {
    return lineage;
  }

  /** Any thread may look a node up. */
  public Optional<Member> find(String name) {
    return name.equals(self.name())
        ? Optional.of(self)
        : Optional.ofNullable(peers.get(name)).map(Acquaintance::member);
  }

  /** Takes {@code member}'s address as the current one. */
  public void meet(Member member) {
    if (!member.name().equals(self.name())) {
      peers.put(member.name(), new Acquaintance(member, markOf(member.name())));
      metNanos.put(member.name(), clock.nanos());
    }
  }

  /** Says, durably, that the disk has lost what it held. */
  public CompletableFuture<Boolean> markBehind() {
    standing = Standing.BEHIND;
    return save();
  }

  /** Takes what another replica says of addresses, where nothing better is known. */
  void hearOf(List<Member> members) {
    members.stream().filter(member -> find(member.name()).isEmpty()).forEach(this::meet);
  }

  List<Member> known() {
    return peers.values().stream().map(Acquaintance::member).toList();
  }

  Mark markOf(String name) {
    Acquaintance peer = peers.get(name);
    return peer == null ? Mark.BLANK : peer.mark();
  }

  void note(Member member, Mark mark) {
    meet(member);
    peers.put(member.name(), new Acquaintance(member, markOf(member.name()).max(mark)));
  }

  /** Whether the disk knows that {@code name} has been admitted {@code boot} times. */
  boolean hasStored(String name, long boot) {
    return boot == 0
        || durable.peers().stream()
            .anyMatch(peer -> peer.member().name().equals(name) && peer.mark().boot() >= boot);
  }

  public boolean isForeign(long otherLineage) {
    return lineage != 0 && otherLineage != 0 && lineage != otherLineage;
  }

  /**
   * Forgets those who are not among {@code voters} and have not been in touch for a while. A sole
   * voter forgets nobody, or it would take a former member's call for proof that its disk is old.
   */
  void forgetAllBut(Collection<String> voters) {
    if (voters.size() == 1) {
      return;
    }
    metNanos.values().removeIf(met -> clock.nanos() - met > STRANGER_MEMORY_NANOS);
    peers.keySet().removeIf(name -> !voters.contains(name) && !metNanos.containsKey(name));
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

  private boolean foundedAlone() {
    return founders.equals(List.of(self.name()));
  }

  private void write(CompletableFuture<Boolean> result) {
    queuedSave = null;
    Ledger ledger =
        new Ledger(self.name(), lineage, standing, own, founders, List.copyOf(peers.values()));
    if (ledger.equals(durable)) {
      result.complete(true);
      return;
    }
    writer
        .apply(ledger)
        .thenAccept(written -> {
          if (written) {
            durable = ledger;
          }
          result.complete(written);
        });
  }
}
