package dev.rangefence.controller.state;

import static dev.rangefence.protocol.map.CacheServer.NOBODY;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.Grant;
import dev.rangefence.control.lease.LeaseMessage.Assigned;
import dev.rangefence.control.lease.MapHistory;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.controller.state.Command.Handover;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.protocol.map.RangeMap;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Sighting.Instance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Leases, tokens and ranges, as the log has them.
 *
 * <pre>
 * fenced(A, t) --Transfer, Expire--> granted(B or nobody, t' > t) --Fenced--> fenced(B, t')
 * </pre>
 *
 * <p>A range leaves its owner in two ways only: the owner has released it under its current token,
 * or the owner's lease has ended. Either way it gets a token above all earlier ones (G1), and the
 * map goes on naming the former owner until storage has that token (L7). Lease ids are never used
 * twice, so an ended lease stays ended (L3). A position that is in {@link Doubts doubt} gets
 * neither a new owner nor a fresh token (I7).
 */
public final class ControllerState {
  /** The whole state, as a snapshot holds it. */
  record Image(
      Token lastToken,
      long lastLease,
      long epoch,
      long moves,
      long expiredLeases,
      int targetRanges,
      boolean sharderOn,
      List<LeaseHolder> holders,
      List<Range> ranges) {
    static final Image EMPTY = new Image(Token.NONE, 0, 0, 0, 0, 0, false, List.of(), List.of());
  }

  /** Epochs that follow a skip start at its token times this, above any that were forgotten. */
  private static final long EPOCHS_PER_TOKEN = 1 << 12;

  /** Servers that never come back must not be remembered without limit. */
  private static final int MAX_DRAINED_PROCESSES = 4096;

  private final NavigableMap<Long, LeaseHolder> holders = new TreeMap<>();
  private final RangeTable ranges = new RangeTable();
  private final MapHistory maps = new MapHistory();
  private final Doubts doubts;
  private final ServerNotes notes = new ServerNotes();

  /** Those whose leases have run out, until a server of that name joins. */
  private final List<DrainedProcess> drainedProcesses = new ArrayList<>();

  private Token lastToken;
  private long lastLease;
  private long moves;
  private long expiredLeases;
  private int targetRanges;
  private boolean sharderOn;
  private volatile boolean closed;
  private ClusterVersion version = ClusterVersion.V0_3;
  private Instance database;
  private final EndedAdmissions endedAdmissions = new EndedAdmissions();
  private volatile WitnessState witnessState;
  private boolean fronts;
  private Token birth = Token.NONE;
  private Effects effects = new Effects();

  ControllerState(Image image) {
    this(image, Instance.NONE, WitnessState.NONE, Doubts.Image.NONE, List.of());
  }

  ControllerState(
      Image image,
      Instance database,
      WitnessState witnessState,
      Doubts.Image doubts,
      List<DrainedProcess> drained) {
    drainedProcesses.addAll(drained);
    this.doubts = new Doubts(doubts);
    this.witnessState = witnessState;
    this.database = database;
    lastToken = image.lastToken();
    lastLease = image.lastLease();
    moves = image.moves();
    expiredLeases = image.expiredLeases();
    targetRanges = image.targetRanges();
    sharderOn = image.sharderOn();
    image.holders().forEach(holder -> holders.put(holder.id(), holder));
    image.ranges().forEach(ranges::add);
    publishWholeMap(image.epoch());
  }

  private void publishWholeMap(long epoch) {
    List<CacheServer> servers = holders.values().stream().map(LeaseHolder::server).toList();
    List<MapUpdate.Span> spans = ranges.all().stream().map(ControllerState::shown).toList();
    maps.apply(new MapUpdate(0, epoch, servers, spans, List.of()));
  }

  Image image() {
    return new Image(
        lastToken,
        lastLease,
        epoch(),
        moves,
        expiredLeases,
        targetRanges,
        sharderOn,
        List.copyOf(holders.values()),
        List.copyOf(ranges.all()));
  }

  /** Any thread may read it. */
  public WitnessState witnessState() {
    return witnessState;
  }

  public Doubts doubts() {
    return doubts;
  }

  public ServerNotes notes() {
    return notes;
  }

  List<DrainedProcess> drainedProcesses() {
    return List.copyOf(drainedProcesses);
  }

  /** No higher token has been issued. */
  public Token lastToken() {
    return lastToken;
  }

  /** The lowest token whose skip takes the map past {@code epoch}. */
  public static Token tokenAbove(long epoch) {
    return new Token(epoch / EPOCHS_PER_TOKEN + 1);
  }

  /** Whether there are ranges yet. */
  public boolean hasBegun() {
    return targetRanges > 0;
  }

  /** Throws unless the ranges, the leases and the map agree. It visits every range. */
  public void checkInvariants() {
    ranges.checkInvariants();
    RangeMap map = maps.map();
    map.checkInvariants();
    Invariant.check(hasBegun() == (ranges.size() > 0), "a cluster that has begun has ranges");
    for (Range range : ranges.all()) {
      Invariant.check(!range.token().isAbove(lastToken), "a range's token was issued (G1)");
      Invariant.check(
          range.owner() == NOBODY || holder(range.owner()) != null,
          "an ended lease owns nothing (L3)");
      Invariant.check(
          Objects.equals(map.ownerAt(range.first()), server(range.shownOwner())),
          "the map names the last owner that is fenced in (L7)");
    }
    for (LeaseHolder holder : holders.values()) {
      Invariant.check(holder.id() <= lastLease, "a lease's id was issued");
      Invariant.check(
          !holder.ended() || ranges.names(holder.id()), "an ended lease is kept only for the map");
    }
    Invariant.check(map.servers().size() == holders.size(), "the map lists the known servers");
  }

  public RangeTable ranges() {
    return ranges;
  }

  /** Any thread may read it. */
  public MapHistory maps() {
    return maps;
  }

  public long epoch() {
    return maps.map().epoch();
  }

  /** The holder of {@code lease}, unless that has ended. */
  public @Nullable LeaseHolder holder(long lease) {
    LeaseHolder holder = holders.get(lease);
    return holder == null || holder.ended() ? null : holder;
  }

  /** The name under which storage knows the lease that {@code range} is granted to (G10). */
  public HolderId holderIdOf(Range range) {
    LeaseHolder owner = holder(range.owner());
    return owner == null ? HolderId.NOBODY : new HolderId(owner.nonce());
  }

  /** {@code range} as its owner is told of it. It cannot fall back to an ended lease (M7). */
  public Grant grantOf(Range range) {
    long shown = holder(range.shownOwner()) == null ? NOBODY : range.shownOwner();
    return new Grant(range.deed(), range.firstEpoch(), shown, range.isFenced());
  }

  /** The server of a lease that a range names, whether or not it has ended. */
  public @Nullable CacheServer server(long lease) {
    LeaseHolder holder = holders.get(lease);
    return holder == null ? null : holder.server();
  }

  /** The leases that have not ended, oldest first. */
  public List<LeaseHolder> holders() {
    return holders.values().stream().filter(holder -> !holder.ended()).toList();
  }

  public long moves() {
    return moves;
  }

  public long expiredLeases() {
    return expiredLeases;
  }

  /** How many ranges the cluster began with; 0 if it has not begun. */
  public int targetRanges() {
    return targetRanges;
  }

  /** Whether the cluster has yet to open to applications (I9). */
  public boolean closed() {
    return closed;
  }

  /** Which formats the cluster uses (I10). */
  public ClusterVersion version() {
    return version;
  }

  /**
   * The token above which these controllers began, at the founding or in the last recovery (I9). It
   * is {@link Token#NONE} if the cluster's version was not yet 0.6 then.
   */
  public Token birth() {
    return birth;
  }

  void restoreBirth(Token token) {
    birth = token;
  }

  public boolean sharderOn() {
    return sharderOn;
  }

  /** Whether the keys under {@code sql/} are reserved for fronted tables (F10). */
  public boolean fronts() {
    return fronts;
  }

  /** The database's instance that was last admitted, and the level of what is acknowledged (H1). */
  public Instance database() {
    return database;
  }

  public EndedAdmissions endedAdmissions() {
    return endedAdmissions;
  }

  /**
   * The commands that give rebuilt controllers what these alone know, and cannot work out again
   * (I12). Each is harmless if it is applied twice.
   *
   * @param stopping tells the leases that are drained only because their servers are stopping
   */
  public List<Command> charter(LongPredicate stopping) {
    List<Command> clauses = new ArrayList<>();
    clauses.add(new Command.RaiseVersion(version));
    clauses.add(new Command.SetClosed(closed));
    clauses.add(new Command.SetSharder(sharderOn));
    if (fronts) {
      clauses.add(new Command.ReserveFronted());
    }
    if (version.isAtLeast(ClusterVersion.V0_6)) {
      Stream<DrainedProcess> leased =
          holders().stream()
              .filter(holder -> holder.drained() && !stopping.test(holder.id()))
              .map(DrainedProcess::of);
      clauses.add(
          new Command.SetDrained(Stream.concat(drainedProcesses.stream(), leased).toList()));
    }
    return clauses;
  }

  Effects apply(Command command) {
    effects = new Effects();
    switch (command) {
      case Command.Begin(int count, boolean sharder) -> begin(count, sharder);
      case Command.Create create -> create(create);
      case Command.CreateUnversioned old ->
          create(new Command.Create(old.cluster(), old.closed(), ClusterVersion.V0_3));
      case Command.RaiseVersion raise -> version = version.max(raise.version());
      case Command.Identify identify -> identify(identify);
      case Command.Reset reset -> reset(reset);
      case Command.SetHalt(Halt halt) ->
          witnessState =
              new WitnessState(
                  witnessState.cluster(),
                  witnessState.storageIsNew(),
                  witnessState.vouchedTerm(),
                  halt);
      case Command.Vouch vouch -> vouch(vouch);
      case Command.Join join -> {
        issueToken(); // Unused, but logs that are already written must replay to the same tokens.
        effects.result = join(join);
      }
      case Command.JoinOfFormat1(String name, Address address, long nonce, Duration term) ->
          effects.result = join(new Command.Join(name, address, "", nonce, term));
      case Command.Expire expire -> expire(expire.lease());
      case Command.Retire retire -> retire(retire.lease());
      case Command.TransferOfFormat1(List<Handover> handovers) -> handovers.forEach(this::transfer);
      case Command.Transfer(List<Handover> handovers) -> transfer(handovers);
      case Command.Moved(Handover handover, Token token) -> move(handover, token);
      case Command.Distrust(List<Long> leases, List<Deed> released) -> {
        transfer(released.stream().map(deed -> new Handover(deed, NOBODY)).toList());
        leases.forEach(this::expire);
      }
      case Command.Fenced fenced ->
          fenced.deeds().forEach(deed -> ranges.under(deed).forEach(this::fence));
      case Command.Refresh refresh -> refresh(refresh);
      case Command.Split split -> split(split.position());
      case Command.Merge merge -> merge(merge.position());
      case Command.Drain(long negated, boolean on) when negated < 0 -> bar(-negated, on);
      case Command.Drain drain ->
          holders.computeIfPresent(drain.lease(), (_, h) -> h.withDrained(drain.drained()));
      case Command.SetSharder sharder -> sharderOn = sharder.on();
      case Command.SetDrained(List<DrainedProcess> processes) -> {
        drainedProcesses.clear();
        drainedProcesses.addAll(processes);
      }
      case Command.ForgetDepartures _ -> notes.forgetDepartures();
      case Command.SetClosed(boolean on) -> closed = on;
      case Command.ReserveFronted _ -> {
        fronts = true;
        version = version.max(ClusterVersion.V0_4); // Rebuilt controllers have forgotten both.
      }
      case Command.TakeFloor _ -> {
        effects.result = issueToken().value();
        doubts.noteFloor(lastToken);
      }
      case Command.Doubt(List<Interval> silent) ->
          effects.trusted.addAll(doubts.set(silent, lastToken));
      case Command.AdmitDatabase(Instance instance) -> {
        endedAdmissions.add(database.level());
        admit(instance, instance.level());
      }
      case Command.RaiseLevel(CommitLevel level) -> admit(database, level);
    }
    if (effects.joined.size() + effects.spans.size() + effects.left.size() > 0) {
      maps.apply(new MapUpdate(epoch(), epoch() + 1, effects.joined, effects.spans, effects.left));
    }
    return effects;
  }

  private void bar(long lease, boolean on) {
    if (on && holder(lease) != null) {
      notes.barred.add(lease);
    } else {
      notes.barred.remove(lease);
    }
  }

  private void admit(Instance instance, CommitLevel level) {
    database = new Instance(instance.id(), instance.lineage(), database.level().max(level));
  }

  private void create(Command.Create create) {
    if (witnessState.cluster() == null) {
      identify(new Command.Identify(create.cluster(), true));
      closed = create.closed();
      version = create.version();
    }
  }

  private void identify(Command.Identify identify) {
    if (witnessState.cluster() == null) {
      witnessState =
          new WitnessState(identify.cluster(), identify.storageIsNew(), 0, witnessState.halt());
    }
  }

  /** No leader serves while this applies, so it has no effects to pass on. */
  private void reset(Command.Reset reset) {
    if (reset.above().isAbove(lastToken)) {
      List.copyOf(ranges.all()).forEach(ranges::remove);
      holders.clear();
      notes.barred.clear();
      doubts.set(List.of(), lastToken);
      targetRanges = 0;
      birth = version.isAtLeast(ClusterVersion.V0_6) ? reset.above() : Token.NONE;
      begin(reset.ranges(), reset.sharder());
      witnessState =
          new WitnessState(witnessState.cluster(), false, witnessState.vouchedTerm(), null);
      skip(reset.above(), true);
    }
  }

  private void vouch(Command.Vouch vouch) {
    witnessState = new WitnessState(witnessState.cluster(), false, vouch.term(), null);
    skip(vouch.above(), vouch.newMap());
  }

  private void skip(Token above, boolean newMap) {
    lastToken = lastToken.max(above);
    if (newMap) {
      publishWholeMap(Math.max(epoch() + 1, lastToken.value() * EPOCHS_PER_TOKEN));
    }
  }

  private void begin(int count, boolean sharder) {
    if (targetRanges == 0) {
      targetRanges = count;
      sharderOn = sharder;
      for (Interval interval : Interval.ALL.divide(targetRanges)) {
        add(new Range(interval, NOBODY, Token.NONE, 0, NOBODY, Token.NONE));
      }
    }
  }

  private long join(Command.Join join) {
    for (LeaseHolder holder : holders()) {
      // A lease that has had a grant is never handed out again, or its versions could repeat (G5).
      if (holder.changes() == 0
          && holder.nonce() == join.nonce()
          && holder.server().name().equals(join.name())) {
        return holder.id();
      }
    }
    CacheServer server = new CacheServer(++lastLease, join.name(), join.address(), join.zone());
    DrainedProcess process = DrainedProcess.of(join.name(), join.nonce());
    boolean drained =
        drainedProcesses.contains(process)
            || holders().stream()
                .anyMatch(old -> old.drained() && process.equals(DrainedProcess.of(old)));
    drainedProcesses.removeIf(old -> old.name().equals(join.name()));
    holders.put(server.id(), new LeaseHolder(server, join.nonce(), join.term(), drained, false, 0));
    effects.joined.add(server);
    return server.id();
  }

  private void expire(long lease) {
    LeaseHolder holder = holder(lease);
    if (holder != null) {
      expiredLeases++;
      effects.expired.add(holder.server());
      if (holder.drained()) {
        drainedProcesses.add(DrainedProcess.of(holder));
        if (drainedProcesses.size() > MAX_DRAINED_PROCESSES) {
          drainedProcesses.removeFirst();
        }
      }
      end(lease);
    }
  }

  private void retire(long lease) {
    if (holder(lease) != null && !ranges.names(lease)) {
      end(lease);
    }
  }

  private void end(long lease) {
    holders.computeIfPresent(lease, (_, holder) -> holder.end());
    effects.ended.add(lease);
    notes.barred.remove(lease);
    List.copyOf(ranges.ownedBy(lease)).forEach(range -> grant(range, NOBODY));
    forgetIfUnnamed(lease);
  }

  private void move(Handover handover, Token token) {
    Range range = ranges.at(handover.deed().interval().first());
    long to = targetOf(handover);
    if (range.deed().equals(handover.deed())
        && range.isFenced()
        && to != NOBODY
        && token.equals(lastToken.next())) {
      revoke(range, to);
      replaceWithFenced(range, range.grantedTo(to, issueToken(), epoch() + 1).fenced());
    } else {
      transfer(List.of(handover));
    }
  }

  private long targetOf(Handover handover) {
    LeaseHolder target = holder(handover.to());
    return target == null || target.drained() ? NOBODY : target.id();
  }

  private void transfer(List<Handover> handovers) {
    issueToken();
    handovers.forEach(this::transfer);
  }

  private void transfer(Handover handover) {
    long to = targetOf(handover);
    ranges.under(handover.deed()).forEach(range -> grant(range, to));
  }

  private void grant(Range range, long to) {
    long heir = doubts.touch(range.interval()) ? NOBODY : to;
    revoke(range, heir);
    replace(range, range.grantedTo(heir, issueToken(), epoch() + 1));
  }

  private void revoke(Range range, long to) {
    if (range.owner() != to && holder(range.owner()) != null) {
      assignment(range.owner()).revoked().add(range.interval());
    }
  }

  private void fence(Range range) {
    if (!range.isFenced()) {
      replaceWithFenced(range, range.fenced());
    }
  }

  private void replaceWithFenced(Range old, Range range) {
    long former = old.shownOwner();
    if (former != range.owner() && range.owner() != NOBODY && holder(former) != null) {
      moves++;
    }
    replace(old, range);
    // Even if the owner is the same, clients need a new epoch to write in the new tenure (C8).
    effects.spans.add(shown(range));
    effects.remapped.add(former);
    effects.tookOver |= former != NOBODY && holder(former) == null;
    effects.remapped.add(range.owner());
    forgetIfUnnamed(former);
  }

  private void refresh(Command.Refresh refresh) {
    lastToken = lastToken.max(refresh.above());
    refresh.deeds().stream()
        .flatMap(deed -> ranges.under(deed).stream())
        .distinct()
        .toList()
        .forEach(this::refresh);
  }

  private void refresh(Range range) {
    if (doubts.touch(range.interval())) {
      effects.unrefreshed.add(range.deed());
    } else {
      replace(range, range.refreshed(issueToken()));
    }
  }

  private void split(long position) {
    Range range = ranges.at(position);
    if (range.first() != position && ranges.size() < ControllerSettings.MAX_RANGES) {
      replace(range, range.over(new Interval(range.first(), position - 1)));
      add(range.over(new Interval(position, range.interval().last())));
    }
  }

  private void merge(long position) {
    Range high = ranges.at(position);
    if (high.first() != position || position == Long.MIN_VALUE) {
      return;
    }
    Range low = ranges.at(position - 1);
    Interval both = new Interval(low.first(), high.interval().last());
    if (low.owner() == high.owner() && low.isFenced() && high.isFenced() && !doubts.touch(both)) {
      Range later = low.firstEpoch() > high.firstEpoch() ? low : high;
      remove(high);
      replace(low, later.over(both).refreshed(issueToken()));
    }
  }

  private Token issueToken() {
    lastToken = lastToken.next();
    return lastToken;
  }

  private void replace(Range old, Range range) {
    ranges.replace(old, range);
    effects.removed.add(old);
    announce(range);
  }

  private void remove(Range range) {
    ranges.remove(range);
    effects.removed.add(range);
  }

  private void add(Range range) {
    ranges.add(range);
    announce(range);
  }

  private void announce(Range range) {
    effects.added.add(range);
    if (range.owner() != NOBODY) {
      assignment(range.owner()).grants().add(grantOf(range));
    }
  }

  private Assigned assignment(long lease) {
    return effects.assigned.computeIfAbsent(
        lease,
        _ -> {
          LeaseHolder holder = holders.computeIfPresent(lease, (_, old) -> old.changed());
          return new Assigned(
              Objects.requireNonNull(holder).changes(), new ArrayList<>(), new ArrayList<>());
        });
  }

  private void forgetIfUnnamed(long lease) {
    if (holders.containsKey(lease) && holder(lease) == null && !ranges.names(lease)) {
      holders.remove(lease);
      effects.left.add(lease);
    }
  }

  private static MapUpdate.Span shown(Range range) {
    return new MapUpdate.Span(range.interval(), range.shownOwner());
  }
}
