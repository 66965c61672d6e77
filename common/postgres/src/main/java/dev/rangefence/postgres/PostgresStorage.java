package dev.rangefence.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Log;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.ExternalStorage;
import dev.rangefence.store.Store;
import dev.rangefence.store.backup.BackupMessage;
import dev.rangefence.store.history.Choice;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One process's way to a PostgreSQL database. Its gate starts open to the instance that it met, for
 * tools. Cache servers and controllers set the gate by the leading controller's rulings.
 */
public final class PostgresStorage implements ExternalStorage {
  static final String NO_SUCH_DATABASE = "3D000";

  private static final Logger LOG = Log.named(PostgresStorage.class.getName());
  private static final String TLS_ADVICE =
      " A node with TLS verifies its database. Add sslrootcert=FILE to the address, with the"
          + " authority of the server's certificate, or sslmode=disable to send values in the"
          + " clear";

  /** What this process keeps for one cluster's tables, and forgets for another's. */
  private record Tie(ClusterId id, Lanes lanes) {}

  final Inspector inspector;
  final Standbys standbys;
  final NameCheck name;

  private final String cluster;
  private final Hosts pooled;
  private final Hosts inspected;
  private final OtherPrimaries others;
  private final long stampSeed = new SecureRandom().nextLong();
  private volatile Tie tie;
  private volatile boolean compressesReads;

  /** The instance whose settings were last checked, and whose routines were brought up to date. */
  private volatile long prepared;

  private PostgresStorage(String url, @Nullable String password, String cluster) {
    this.cluster = cluster;
    pooled = Connections.to(url, password);
    inspected = Connections.forInspector(url, password);
    Connections.overriddenIn(url)
        .forEach(setting ->
            LOG.log(
                Level.WARNING,
                "the store's address sets %s, which has no effect: Rangefence chooses it itself"
                    .formatted(setting)));
    pooled.learnWith(inspected);
    inspector = new Inspector(inspected);
    standbys = new Standbys(inspected);
    others = new OtherPrimaries(inspected, this::reconnect);
    name = new NameCheck(inspected, this::reconnect);
    tie = tie(ClusterId.draw(new SecureRandom(), System.currentTimeMillis()));
  }

  /**
   * Names the database of a linked server, which makes the first connection when it joins.
   *
   * @param password if null, the one in {@code url}, or else {@code PGPASSWORD}
   * @throws UnfitDatabaseException if {@code url} is malformed
   */
  public static PostgresStorage at(String url, @Nullable String password, String cluster) {
    return new PostgresStorage(url, password, cluster);
  }

  /**
   * The database holds values as they were written. A cache that keeps them compressed asks here.
   */
  public void compressReads(boolean on) {
    compressesReads = on;
  }

  Bytes toValue(byte[] column) {
    return compressesReads ? Compression.compress(Bytes.wrap(column)) : Bytes.wrap(column);
  }

  /**
   * Like {@link #at}, but calls {@link #startOrCreate} at once. This first login checks the
   * server's certificate only if {@code url} asks for that.
   */
  public static PostgresStorage connect(String url, @Nullable String password, String cluster) {
    PostgresStorage storage = at(url, password, cluster);
    storage.startOrCreate(false);
    return storage;
  }

  /**
   * Checks the database, and migrates schema {@code rangefence} if need be. If there is none, its
   * stores wait for the controllers to create it, so a mistyped address leaves no tables behind.
   *
   * @throws UnfitDatabaseException if it is out of reach, cannot be verified, is a standby or
   *     another cluster's, or could lose an acknowledged write. This storage is then closed.
   */
  @Override
  public void start(boolean tls) {
    contact(tls, false).ifPresent(this::giveUp);
  }

  /** Like {@link #start}, but goes on if the database is away. The gate then says so. */
  public void startOrAwait(boolean tls) {
    contact(tls, false)
        .ifPresent(why -> LOG.log(Level.WARNING, "waiting for the database: " + why));
    pooled.stopLearning();
  }

  /** Like {@link #start}, but creates the schema if no named host has one. */
  public void startOrCreate(boolean tls) {
    tryStartOrCreate(tls).ifPresent(this::giveUp);
  }

  /**
   * Like {@link #startOrCreate}, but says why the database is away, and may then be called again.
   */
  public Optional<String> tryStartOrCreate(boolean tls) {
    return contact(tls, true);
  }

  private void giveUp(String why) {
    close();
    throw new UnfitDatabaseException(Schema.UNFIT + why);
  }

  private synchronized Optional<String> contact(boolean tls, boolean mayCreate) {
    if (tls) {
      Connections.verifyServerByDefault(pooled);
      Connections.verifyServerByDefault(inspected);
      if (!Connections.VERIFIED.equals(pooled.getSslMode())) {
        LOG.log(
            Level.WARNING,
            "the store's address has sslmode=%s, so another server could pose as PostgreSQL"
                .formatted(pooled.getSslMode()));
      }
    }
    try {
      prepare(mayCreate);
      pooled.stopLearning();
      return Optional.empty();
    } catch (SQLException e) {
      if (Connections.mayBeTls(e) || !NotApplied.by(e).passesByItself()) {
        giveUp(e.getMessage() + (tls && Connections.mayBeTls(e) ? TLS_ADVICE : ""));
      }
      return Optional.of(NotApplied.describe(e));
    } catch (UnfitDatabaseException e) {
      close();
      throw e;
    }
  }

  private void prepare(boolean mayCreate) throws SQLException {
    try (Connection connection = pooled.getConnection()) {
      if (mayCreate && TableSearch.turnsElsewhere(pooled, connection)) {
        prepare(true);
      } else if (Schema.prepare(connection, cluster, tie.id(), mayCreate)) {
        meet(connection);
      }
    }
  }

  private void meet(Connection connection) throws SQLException {
    ClusterId id = History.clusterId(connection);
    Sighting seen = History.look(connection, cluster, id);
    if (!(seen instanceof Sighting.Instance instance)) {
      throw new UnfitDatabaseException(String.valueOf(seen.objection(CommitLevel.NONE)));
    }
    prepared = instance.id();
    tie = new Tie(id, tie.lanes());
    lanes()
        .gate
        .openOnTrial(new Ruling.Open(instance.id(), CommitLevel.of(instance.level().life(), 0, 0)));
  }

  @Override
  public Store open(Loop loop) {
    return new PostgresStore(this, loop);
  }

  @Override
  public CompletableFuture<ClusterId> clusterId() {
    return PostgresStore.orUnavailable(inspector.submit(History::clusterId), Runnable::run);
  }

  @Override
  public CompletableFuture<Boolean> isACopy() {
    return PostgresStore.orUnavailable(
        inspector.submit(connection -> Home.isACopy(connection, inspected)), Runnable::run);
  }

  @Override
  public CompletableFuture<ClusterId> relabelIfACopy(ClusterId fresh) {
    ClusterId id = tie.id();
    return PostgresStore.orUnavailable(
        others
            .turnToLatest(id)
            .thenCompose(_ -> inspector.submit(connection -> relabel(connection, id, fresh))),
        Runnable::run);
  }

  /** Among several hosts, a dump that nobody has adopted may be a drill's, beside the primary. */
  private ClusterId relabel(Connection connection, ClusterId id, ClusterId fresh)
      throws SQLException {
    if (!Home.isACopy(connection, inspected)) {
      return id;
    }
    Sighting seen = examine(connection, id);
    if (!(seen instanceof Sighting.Instance found)) {
      throw new UnfitDatabaseException(
          seen instanceof Sighting.Unreachable(String why, _)
              ? why
              : String.valueOf(seen.objection(CommitLevel.NONE)));
    }
    Home.makeTheirOwn(connection, inspected, found.id(), fresh);
    return fresh;
  }

  @Override
  public Function<BackupMessage.ToGroup, CompletableFuture<BackupMessage>> views(Loop loop) {
    return new SnapshotViews(pooled, new PostgresStore(this, loop), loop)::answer;
  }

  @Override
  public Optional<String> trouble() {
    return lanes().wantOfConnections();
  }

  @Override
  public synchronized void belongTo(ClusterId id) {
    Tie former = tie;
    if (!former.id().equals(id)) {
      tie = tie(id);
      Thread.ofVirtual().name("postgres-old-lanes").start(former.lanes()::close);
    }
  }

  @Override
  public synchronized void close() {
    lanes().close();
    inspector.close();
  }

  Lanes lanes() {
    return tie.lanes();
  }

  /**
   * It also has new commits confirmed, so that reads seldom wait for that, and so that the level
   * here keeps up with what other processes acknowledge. Completes on any thread.
   */
  CompletableFuture<Sighting> look() {
    Tie current = tie;
    Lanes lanes = current.lanes();
    CommitLevel wanted = lanes.gate.level();
    return inspect(current.id())
        .thenCompose(seen ->
            turnIfLacking(seen, wanted, current.id())
                .thenCompose(turned -> turned ? inspect(current.id()) : completedFuture(seen)))
        .thenApply(sighting -> {
          lanes.gate.note(sighting);
          if (sighting instanceof Sighting.Instance found
              && !lanes.gate.mayShow(found.id(), found.level())) {
            lanes.confirmations.offerIfIdle(found.id());
          }
          return sighting;
        });
  }

  private CompletableFuture<Boolean> turnIfLacking(
      Sighting seen, CommitLevel wanted, ClusterId id) {
    Gate gate = lanes().gate;
    if (seen instanceof Sighting.Unreachable(_, boolean unadopted) && unadopted) {
      return others.turnToAdopted(gate, id);
    }
    return compare(seen, wanted)
        .thenCompose(shared ->
            shared.inLifeOf(wanted).objection(wanted) == null
                ? turnIfUnadmitted(seen, gate, id)
                : others.turnToOneWith(wanted, gate, id));
  }

  private CompletableFuture<Boolean> turnIfUnadmitted(Sighting seen, Gate gate, ClusterId id) {
    return seen instanceof Sighting.Instance met
            && gate.ruling() instanceof Ruling.Open open
            && open.instance() != met.id()
            && open.instance() != Sighting.Instance.NONE.id()
        ? others.turnToAdmitted(met, gate, id)
        : completedFuture(false);
  }

  CompletableFuture<Sighting> adopt(String host, CommitLevel wanted) {
    ClusterId id = tie.id();
    return others.adopt(
        host, wanted, lanes().gate, id, connection -> History.look(connection, cluster, id));
  }

  Optional<String> standbyWith(CommitLevel level) {
    return others.standbyWith(level);
  }

  /** On the inspector's thread. */
  void noteInUse(Connection connection, long instance) throws SQLException {
    AdoptionNote.write(connection, instance, 0);
    Home.note(connection, inspected, instance);
  }

  /** On the inspector's thread. */
  void reviewCommits(Connection connection, long instance) throws SQLException {
    name.review(connection, instance);
    CommitWatch commits = lanes().commits;
    commits.review(connection, instance);
    if (commits.isStalled()) {
      surveyHosts();
    }
  }

  /** The primary may be a former one, whose synchronous standby was promoted. */
  void surveyHosts() {
    others.survey(tie.id());
  }

  /** Sentences to append to a failed admission's cause, if there are two primaries. */
  String adviceOnRivals() {
    return others.adviceOnRivals().isEmpty() ? "" : "; " + describeStall();
  }

  private String describeStall() {
    return "the primary %s takes no commit: check its synchronous standby%s"
        .formatted(inspected.nameInUse(), others.adviceOnRivals());
  }

  /** Completes on any thread. */
  CompletableFuture<Sighting> compare(Sighting seen, CommitLevel wanted) {
    return seen instanceof Sighting.Instance found && found.level().isPastAdmissionOf(wanted)
        ? inspector
            .submit(connection -> History.compare(connection, seen, wanted))
            .exceptionally(PostgresStorage::unseen)
        : completedFuture(seen);
  }

  CompletableFuture<Choice> lookAtLatest() {
    ClusterId id = tie.id();
    return others
        .turnToLatest(id)
        .thenCompose(survey -> inspect(id).thenCompose(seen -> judge(survey, seen)));
  }

  /** The stamp stays the same from look to look, or a delayed standby would never catch up. */
  private CompletableFuture<Choice> judge(HostSurvey survey, Sighting seen) {
    if (!(seen instanceof Sighting.Instance found) || !survey.hasStandby()) {
      return completedFuture(survey.compareWith(seen, 0));
    }
    long stamp = stampSeed ^ found.id();
    return inspector
        .submit(connection -> History.stamp(connection, found.id(), stamp))
        .handle(
            (_, failure) -> survey.compareWith(failure == null ? seen : unseen(failure), stamp));
  }

  private CompletableFuture<Sighting> inspect(ClusterId id) {
    return inspector
        .submit(connection -> examine(connection, id))
        .exceptionally(PostgresStorage::unseen);
  }

  private void reconnect() {
    inspector.reconnect();
    lanes().reconnect();
  }

  /**
   * Checks each instance as a start does: it may be another release with other settings, and a
   * restored dump brings the routines of the release that made it.
   */
  private Sighting examine(Connection connection, ClusterId id) throws SQLException {
    Sighting seen = History.look(connection, cluster, id);
    if (seen instanceof Sighting.Instance found && found.id() != prepared) {
      standbys.onAnotherInstance();
      Schema.prepare(connection, cluster, id, false);
      prepared = found.id();
      return examine(connection, id);
    } else if (seen instanceof Sighting.Instance found
        && !others.mayBeUsed(connection, found, lanes().gate)) {
      return unadopted(connection, found);
    }
    return seen;
  }

  private Sighting unadopted(Connection connection, Sighting.Instance found) throws SQLException {
    String host = Hosts.nameOf(connection);
    CommitLevel wanted = lanes().gate.level();
    if (found.level().life() < wanted.life()) {
      return new Sighting.Unreachable(
          ("%s is a former primary, which lacks all writes since another took over. Bring that one"
                  + " back. Only if it is gone for good, run 'rangefence adopt %s'%s")
              .formatted(host, host, others.adviceOnRivals()),
          true);
    }
    boolean lacks =
        History.compare(connection, found, wanted).inLifeOf(wanted).objection(wanted) != null;
    return new Sighting.Unreachable(
        host
            + " is a primary, but is not used until it is adopted. "
            + OtherPrimaries.adviceOn(host)
            + (lacks
                ? ". It lacks acknowledged commits, so it needs 'rangefence accept-loss' too"
                : "")
            + others.adviceOnRivals(),
        true);
  }

  static Sighting unseen(Throwable failure) {
    return switch (Causes.unwrap(failure)) {
      case UnfitDatabaseException unfit -> new Sighting.Unfit(String.valueOf(unfit.getMessage()));
      case SQLException gone when NO_SUCH_DATABASE.equals(gone.getSQLState()) ->
          new Sighting.Unfit(NotApplied.describe(gone) + ". Restore it");
      case Throwable other -> new Sighting.Unreachable(PostgresStore.why(other));
    };
  }

  private Tie tie(ClusterId id) {
    Gate gate =
        new Gate(new Ruling.Closed(false, "the controllers have yet to examine the database"));
    SqlSessions sessions =
        new SqlSessions(
            gate, () -> Connections.pool(pooled, Lanes.CONNECTIONS), inspector::connectFailure);
    Lanes lanes = new Lanes(gate, sessions, this::toValue);
    gate.reportStallsBy(
        () -> lanes.commits.isStalled() ? Optional.of(describeStall()) : name.problem());
    return new Tie(id, lanes);
  }
}
