package dev.rangefence.postgres;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.postgres.Changes.Committed;
import dev.rangefence.postgres.Changes.Install;
import dev.rangefence.postgres.Changes.Run;
import dev.rangefence.postgres.Lookups.Listing;
import dev.rangefence.postgres.Lookups.Unconfirmed;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.StampedPage;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.Gate;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A lane for each kind of call, behind one gate and on one pool. */
final class Lanes implements AutoCloseable {
  private static final int READERS = 4;
  private static final int WRITERS = 3;
  private static final int OTHER_LANES = 8;
  private static final int KEY_BYTES = 64;

  /** One for each thread, so that no lane waits for another's connection. */
  static final int CONNECTIONS = READERS + WRITERS + OTHER_LANES;

  final Gate gate;
  final Lane<Key, Unconfirmed<Stored>> reads;
  final Lane<List<Key>, Unconfirmed<List<Stamp>>> stamps;
  final Lane<Listing, Unconfirmed<StampedPage>> listings;
  final Lane<Cursor, Unconfirmed<Page>> scans;
  final Lane<Cursor, Unconfirmed<Page>> keyScans;
  final Lane<Lookups.Holding, Unconfirmed<Boolean>> guards;
  final Lane<Run, Unconfirmed<WriteResult>> writes;
  final Lane<Install, Unconfirmed<InstallResult>> installs;
  final Lane<Install, Install> sweeps;

  /** Says whether the standby has all that this instance showed before the request (H5). */
  final Lane<Long, Boolean> confirmations;

  /** Its lane has no connection of its own: only controllers use it, which leave the rest idle. */
  final CommitWatch commits;

  private final SqlSessions sessions;
  private final List<Lane<?, ?>> all = new ArrayList<>();

  Lanes(Gate gate, SqlSessions sessions, Function<byte[], Bytes> toValue) {
    this.gate = gate;
    this.sessions = sessions;
    reads = lane("read", READERS, (db, keys) -> Lookups.read(db, keys, toValue), Key::length);
    stamps = oneByOne("stamps", Lookups::stamps, keys -> KEY_BYTES * keys.size());
    listings = oneByOne("list", Lookups::list, listing -> KEY_BYTES * listing.limit());
    reads.weighAnswers(found -> lengthOf(found.answer().value()));
    scans = oneByOne("scan", (db, at) -> Lookups.scan(db, at, true), _ -> Page.TARGET_BYTES);
    scans.weighAnswers(
        page -> page.answer().entries().stream().mapToInt(entry -> lengthOf(entry.value())).sum());
    keyScans = oneByOne("keys", (db, at) -> Lookups.scan(db, at, false), _ -> Page.TARGET_BYTES);
    guards = oneByOne("guards", Lookups::guards, _ -> 0);
    writes = lane("write", WRITERS, (db, batch) -> pass(db, Changes.write(db, batch)), Run::cost);
    installs = lane("install", 1, (db, batch) -> pass(db, Changes.install(db, batch)), _ -> 0);
    sweeps = lane("sweep", 1, Changes::sweep, _ -> 0);
    confirmations = lane("confirm", 1, this::confirm, _ -> 0);
    commits = new CommitWatch(oneByOne("probe", (db, _) -> History.probeStandbys(db), _ -> 0));
  }

  Optional<String> wantOfConnections() {
    return sessions.wantOfConnections();
  }

  void reconnect() {
    sessions.dropIdleConnections();
  }

  private static int lengthOf(@Nullable Bytes value) {
    return value == null ? 0 : value.length();
  }

  /** A commit that returns after the gate has closed is in no reported level, so it is in doubt. */
  private <R> List<Unconfirmed<R>> pass(SqlSession session, Committed<R> commit)
      throws SQLException {
    if (!gate.confirm(session.instance(), commit.level())) {
      throw new SQLException("the database changed during a commit");
    }
    return commit.results().stream()
        .map(result -> new Unconfirmed<>(result, session.instance(), commit.level()))
        .toList();
  }

  private List<Boolean> confirm(SqlSession session, List<Long> instances) throws SQLException {
    boolean open = gate.confirm(session.instance(), History.confirm(session));
    return instances.stream().map(each -> open && each == session.instance()).toList();
  }

  @FunctionalInterface
  private interface Single<Q, A> {
    A run(SqlSession session, Q request) throws SQLException;
  }

  private <Q, A> Lane<Q, A> oneByOne(String name, Single<Q, A> query, ToIntFunction<Q> bytesOf) {
    Lane.Query<Q, A> each =
        (session, batch) -> {
          List<A> answers = new ArrayList<>();
          for (Q request : batch) {
            answers.add(query.run(session, request));
          }
          return answers;
        };
    return lane(name, 1, each, bytesOf);
  }

  private <Q, A> Lane<Q, A> lane(
      String name, int threads, Lane.Query<Q, A> query, ToIntFunction<Q> bytesOf) {
    Lane<Q, A> lane = new Lane<>(name, threads, sessions, query, bytesOf);
    all.add(lane);
    return lane;
  }

  @Override
  public void close() {
    all.forEach(Lane::close);
    sessions.close();
  }
}
