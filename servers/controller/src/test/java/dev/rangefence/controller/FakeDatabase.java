package dev.rangefence.controller;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.ForwardingStore;
import dev.rangefence.store.HighestToken;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.history.Choice;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A database's history, with a slot for writes, one for admissions, and no data. It fails the test
 * if any call gets through while it lacks an acknowledged commit whose loss nobody has accepted.
 */
final class FakeDatabase {
  private final Map<String, Client> clients = new HashMap<>();
  private final List<CommitLevel> accounts = new ArrayList<>();
  private long instance = 1;
  private List<String> ahead = List.of();
  private Map<String, String> unheard = Map.of();
  private long lineage = 1;
  private long life;
  private long commits;
  private long admissions;
  private NavigableSet<Long> earlierAdmissions = new TreeSet<>();
  private Token formerToken = Token.NONE;
  private boolean successorIsUp;
  private boolean stalled;
  private boolean adopted = true;

  /** A standby that has every commit. */
  @Nullable String wholeStandby;

  /** Whether a new login would lead to another server, or to none. */
  boolean nameHasMoved;

  private long left = -1;

  private boolean hangs;
  private long hungAdmission;
  private long acknowledged;
  private Token foreignToken = Token.NONE;
  private boolean countsInstalls;
  private boolean lifeAwaitsAdmission;

  /** An admission confirms every commit before it, answered or not, so reads may show these. */
  private long confirmedByLife;

  RestorableStore connect(String name, Wire wire, Loop loop) {
    Client client = new Client(wire, loop);
    clients.put(name, client);
    return client;
  }

  Gate gateOf(String name) {
    return clients.get(name).gate;
  }

  /** As when a server learns its cluster's id only after it has started. */
  void replaceGateOf(String name) {
    clients.get(name).gate = new Gate(new Ruling.Closed(false, "it is new"));
  }

  /**
   * Commits at once. The reply takes {@code delay}, and yields whether it was acknowledged. It does
   * not wait for the controllers, which is the worst case: that of a 0.3.2 server that hears none.
   */
  CompletableFuture<Boolean> commitFrom(String name, Duration delay) {
    return clients.get(name).commit(delay);
  }

  /**
   * Commits, and then waits as a store does (H8). Yields whether the controllers have the level.
   */
  CompletableFuture<Boolean> recordedCommitFrom(String name) {
    Client client = clients.get(name);
    assertThat(client.passes()).isTrue();
    commits++;
    Instance at = now();
    assertThat(client.gate.confirm(at.id(), at.level())).isTrue();
    return client
        .gate
        .whenRecorded(at.id(), at.level())
        .thenApply(recorded -> client.acknowledgeIf(recorded, at));
  }

  /** From now on an install is a commit like a write, as it is in PostgreSQL. */
  void countInstalls() {
    countsInstalls = true;
  }

  /** As if other controllers had installed it. {@link Token#NONE} takes it back. */
  void showToken(Token token) {
    foreignToken = token;
  }

  void restart() {
    instance++;
  }

  void failOver() {
    instance++;
    lineage++;
  }

  /** These other hosts of the address do not answer from now on, and the rest do. */
  void silence(String... hosts) {
    unheard = Stream.of(hosts).collect(toMap(host -> host, _ -> "it is down"));
  }

  /** These other hosts have commits that this database lacks from now on, and the rest none. */
  void divergeFrom(String... hosts) {
    ahead = List.of(hosts);
  }

  /** Whether a survey finds that commits wait for a standby which is away. */
  void stall(boolean on) {
    stalled = on;
  }

  /** A fail-over among several hosts. The successor is not seen until it is adopted. */
  void promoteANamedHost() {
    failOver();
    adopted = false;
  }

  /** No admission returns until the setting is undone, and the last then commits after all. */
  Runnable nameAStandbyThatIsAway() {
    long former = instance;
    instance += 1000;
    hangs = true;
    return () -> {
      hangs = false;
      instance = former;
      earlierAdmissions.add(admissions);
      admissions = hungAdmission;
    };
  }

  /** Returns what puts a copy of the present database in place, on the same timeline. */
  Runnable copy() {
    long commitsThen = commits;
    long admissionsThen = admissions;
    List<Long> earlierThen = List.copyOf(earlierAdmissions);
    return () -> {
      instance++;
      commits = commitsThen;
      admissions = admissionsThen;
      earlierAdmissions = new TreeSet<>(earlierThen);
    };
  }

  /** Like {@link #copy}, but the accounts of later admissions go too. */
  Runnable backUp() {
    Runnable contents = copy();
    int accountsThen = accounts.size();
    return () -> {
      contents.run();
      accounts.subList(accountsThen, accounts.size()).clear();
    };
  }

  /** Returns what leads the address back to this very server, which has run on meanwhile. */
  Runnable keepRunning() {
    Runnable contents = copy();
    long instanceThen = instance;
    long lineageThen = lineage;
    return () -> {
      contents.run();
      instance = instanceThen;
      lineage = lineageThen;
    };
  }

  /** Puts in place the database from which this one was restored, with every count higher. */
  void meetTheFormerDatabase() {
    failOver();
    life++;
    commits++;
    admissions++;
    earlierAdmissions = new TreeSet<>(List.of(0L));
  }

  /** Puts in place a copy that is in this life. */
  void failOverInto(long itsLife) {
    failOver();
    life = itsLife;
  }

  /** Unlike one of {@link #showToken}, the controllers' search finds it, and they halt. */
  void showTheFormerDatabasesToken() {
    formerToken = new Token(1L << 38);
  }

  /** A store that looks, and whose gate has the level, is no longer shown that token. */
  void bringBackTheSuccessor() {
    successorIsUp = true;
  }

  /** On the same timeline, so that nothing but the count tells it from a restart. */
  void rollBack(int count) {
    instance++;
    commits = Math.max(0, commits - count);
  }

  boolean lacksAcknowledged() {
    return commits < acknowledged;
  }

  boolean lacksConfirmed() {
    return commits < Math.max(acknowledged, confirmedByLife);
  }

  void forgiveLoss() {
    acknowledged = Math.min(acknowledged, commits);
  }

  private Instance now() {
    return new Instance(instance, lineage, new CommitLevel(life, List.of(admissions, commits)));
  }

  private final class Client extends ForwardingStore implements RestorableStore {
    private Gate gate = new Gate(new Ruling.Open(instance, CommitLevel.NONE));
    private boolean turnedToSuccessor;
    private final Wire wire;
    private final Loop loop;

    Client(Wire wire, Loop loop) {
      super(wire);
      this.wire = wire;
      this.loop = loop;
    }

    CompletableFuture<Boolean> commit(Duration delay) {
      if (!passes()) {
        return CompletableFuture.completedFuture(false);
      }
      commits++;
      Instance at = now();
      CompletableFuture<Boolean> reply = new CompletableFuture<>();
      loop.schedule(
          delay, () -> reply.complete(acknowledgeIf(gate.confirm(at.id(), at.level()), at)));
      return reply;
    }

    boolean acknowledgeIf(boolean allowed, Instance at) {
      if (allowed && at.level().life() == life) {
        acknowledged = Math.max(acknowledged, at.level().counts().getLast());
      }
      return allowed;
    }

    @Override
    public CompletableFuture<InstallResult> install(
        Interval interval, Token token, HolderId holder) {
      if (countsInstalls) {
        commit(Duration.ZERO);
      }
      return passes() ? super.install(interval, token, holder) : later(InstallResult.Retry::new);
    }

    @Override
    public CompletableFuture<Token> highestToken() {
      return super.highestToken().thenApply(foreignToken::max);
    }

    @Override
    public CompletableFuture<HighestToken> highestTokenOfGroup(long position) {
      Token shown = turnedToSuccessor ? Token.NONE : formerToken;
      return super.highestTokenOfGroup(position)
          .thenApply(found -> new HighestToken(found.token().max(shown), found.tablets()));
    }

    @Override
    public Gate gate() {
      return gate;
    }

    @Override
    public CompletableFuture<Sighting> look() {
      turnedToSuccessor |= successorIsUp && gate.level().lastAdmission() == admissions;
      return later(() ->
          wire.cut || !adopted
              ? new Sighting.Unreachable(wire.cut ? "cut" : "adopt it", !wire.cut)
              : now());
    }

    @Override
    public CompletableFuture<Choice> lookAtLatest() {
      return look().thenApply(seen -> new Choice(seen, "db1", ahead, unheard, stalled));
    }

    @Override
    public CompletableFuture<Sighting> compare(Sighting seen, CommitLevel wanted) {
      Long shared = earlierAdmissions.floor(wanted.lastAdmission());
      return CompletableFuture.completedFuture(
          shared != null
                  && seen instanceof Instance found
                  && found.level().isPastAdmissionOf(wanted)
              ? new Instance(found.id(), found.lineage(), found.level().withLastAdmission(shared))
              : seen);
    }

    @Override
    public CompletableFuture<Boolean> accountsFor(long on, CommitLevel wanted) {
      return later(() ->
          accounts.stream()
              .anyMatch(each ->
                  each.commitsBehind(wanted) == 0
                      && each.lastAdmission()
                          <= wanted.lastAdmission() + CommitLevel.RISE_WITHIN_ADMISSION));
    }

    @Override
    public CompletableFuture<?> giveUp(long on, CommitLevel lost) {
      return later(() -> accounts.add(lost));
    }

    @Override
    public CompletableFuture<Sighting> beginLife(long on, long newLife, Token floor) {
      return later(() -> {
        if (wire.cut || on != instance) {
          return new Sighting.Unreachable("another instance");
        }
        assertThat(lacksAcknowledged()).as("a life begins on a loss").isFalse();
        life = newLife;
        lifeAwaitsAdmission = true;
        instance++;
        return admitted(floor);
      });
    }

    @Override
    public CompletableFuture<Sighting> admit(long on, long inLife, Token fresh) {
      return later(() -> {
        if (wire.cut || on != instance) {
          return new Sighting.Unreachable("another instance");
        }
        if (hangs) {
          hungAdmission = fresh.value();
          return new Sighting.Unreachable("its standby is away");
        }
        assertThat(lacksAcknowledged()).as("a loss is admitted").isFalse();
        lifeAwaitsAdmission = false;
        return admitted(fresh);
      });
    }

    private Instance admitted(Token fresh) {
      accounts.add(now().level());
      earlierAdmissions.add(admissions);
      admissions = Math.max(admissions + 1, fresh.value());
      confirmedByLife = commits;
      return now();
    }

    @Override
    public Optional<String> standbyWith(CommitLevel level) {
      return Optional.ofNullable(wholeStandby);
    }

    @Override
    public CompletableFuture<Sighting> adopt(String host, CommitLevel wanted) {
      adopted = true;
      return look().thenCompose(seen -> compare(seen, wanted));
    }

    @Override
    public CompletableFuture<Boolean> isStillNamed(long on) {
      left = nameHasMoved ? on : -1;
      return nameHasMoved ? later(() -> false) : CompletableFuture.completedFuture(true);
    }

    @Override
    public boolean hasNameLeft(long on) {
      return on == left;
    }

    @Override
    public void review(long on) {
      // No standby comes or goes.
    }

    private boolean passes() {
      boolean passes =
          !wire.cut
              && gate.ruling() instanceof Ruling.Open(long admitted, CommitLevel known)
              && admitted == instance
              && now().level().covers(known);
      assertThat(passes && lacksAcknowledged()).as("a call gets through to a loss").isFalse();
      assertThat(passes && lifeAwaitsAdmission).as("a life is used unadmitted").isFalse();
      if (passes) {
        acknowledged = Math.max(acknowledged, confirmedByLife);
      }
      return passes;
    }

    /** The request and its answer each take a while, and the database may change in between. */
    private <T> CompletableFuture<T> later(Supplier<T> answer) {
      CompletableFuture<T> result = new CompletableFuture<>();
      loop.schedule(
          latency(),
          () -> {
            T value = answer.get();
            loop.schedule(latency(), () -> result.complete(value));
          });
      return result;
    }

    private Duration latency() {
      return Duration.ofMillis(loop.random().nextInt(20));
    }
  }
}
