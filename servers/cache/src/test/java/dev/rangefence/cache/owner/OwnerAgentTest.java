package dev.rangefence.cache.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.Grant;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.control.lease.LeaseMessage.Assigned;
import dev.rangefence.control.lease.LeaseMessage.Hello;
import dev.rangefence.control.lease.LeaseMessage.Renew;
import dev.rangefence.control.lease.LeaseMessage.Renewed;
import dev.rangefence.control.lease.LeaseMessage.Welcome;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.MemoryStorage;
import dev.rangefence.store.Store;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The owner's side of leases, against a controller that says just what each story needs. */
class OwnerAgentTest {
  private static final Duration TERM = Duration.ofSeconds(6);
  private static final long LEASE = 7;
  private static final long POSITION = 5;

  private final SimWorld world = new SimWorld(1);
  private final MemoryStorage storage = new MemoryStorage();
  private final SimProcess controller = world.process("controller-1", Role.CONTROLLER);
  private final SimProcess server = world.process("cache-1", Role.CACHE);
  private final List<LeaseMessage> heard = new ArrayList<>();
  private final OwnerAgent agent =
      new OwnerAgent(
          "cache-1",
          server.address(),
          "",
          List.of(controller.address()),
          server,
          server,
          server.loop(),
          storage.open(server.loop()));
  private Link<LeaseMessage> session;
  private List<Grant> grants = List.of(grant(100, true));
  private long changes = 1;
  private final List<Interval> recalled = new ArrayList<>();
  private boolean answers = true;
  private boolean vouched = true;
  private String halt;

  @BeforeEach
  void start() {
    controller.serve(
        LeaseMessage.PROTOCOL,
        List.of(controller.loop()),
        link -> {
          session = link;
          return (call, message) -> answer(link, call, message);
        });
    agent.start(new InstantDataPath());
    run(1);
    assertThat(serves()).isTrue();
  }

  @AfterEach
  void checkInvariants() {
    agent.checkInvariants();
  }

  @Test
  void aLeaseStopsEarlyAndResumesWithItsTenure() {
    Tenure tenure = agent.tenureAt(POSITION);
    answers = false;
    storage.setDown(true);
    run(5.4 + 0.54);
    assertThat(serves()).isFalse();
    assertThat(agent.nextVersion(tenure, POSITION)).isNull();
    run(0.1);
    assertThat(agent.isCutOff()).isTrue();

    answers = true;
    run(4);
    assertThat(agent.isCutOff()).isFalse();
    assertThat(serves()).isTrue();
    assertThat(agent.tenureAt(POSITION)).isSameAs(tenure);
  }

  @Test
  void storageKeepsALeaseValidUntilOneGuardIsAnothers() {
    answers = false;
    run(30);
    assertThat(agent.nextVersion(agent.tenureAt(POSITION), POSITION)).isNotNull();

    Store other = storage.open(controller.loop());
    controller.run(() -> other.install(Interval.at(9), new Token(101), HolderId.NOBODY));
    run(0.55);

    assertThat(serves()).isFalse();
  }

  @Test
  void aTenureDoesNotBeginOnStoragesWordAboutOtherRanges() {
    Deed low = new Deed(new Interval(Long.MIN_VALUE, 0), new Token(100));
    Deed high = new Deed(new Interval(1, Long.MAX_VALUE), new Token(200));
    tell(
        new Assigned(
            ++changes,
            List.of(high.interval()),
            List.of(new Grant(low, 1, CacheServer.NOBODY, true))));
    answers = false;
    server.pause();
    run(6);
    server.resume();
    run(1);

    tell(new Assigned(++changes, List.of(), List.of(new Grant(high, 1, CacheServer.NOBODY, true))));
    assertThat(agent.lease().isValid()).isTrue();
    assertThat(serves()).isFalse();

    grants =
        List.of(
            new Grant(low, 1, CacheServer.NOBODY, true),
            new Grant(high, 1, CacheServer.NOBODY, true));
    answers = true;
    controller.run(session::close);
    run(1);
    assertThat(serves()).isTrue();
  }

  @Test
  void aLeaderThatStorageHasNotVouchedForBeginsNoTenureThatAnotherGuardHasOvertaken() {
    Grant low =
        new Grant(
            new Deed(new Interval(Long.MIN_VALUE, 0), new Token(100)), 1, CacheServer.NOBODY, true);
    Grant high =
        new Grant(
            new Deed(new Interval(1, Long.MAX_VALUE), new Token(200)), 1, CacheServer.NOBODY, true);
    tell(new Assigned(++changes, List.of(high.deed().interval()), List.of(low)));
    answers = false;
    server.pause();
    run(6);
    server.resume();
    run(1);
    tell(new Assigned(++changes, List.of(), List.of(high)));
    Store other = storage.open(controller.loop());
    controller.run(() -> other.install(high.deed().interval(), new Token(300), HolderId.NOBODY));

    grants = List.of(low, high);
    vouched = false;
    answers = true;
    controller.run(session::close);
    world.runUntil(() -> agent.lease().nanosLeft() > TERM.toNanos() / 2, TERM);

    assertThat(serves()).isFalse();
    assertThat(agent.unbrokenTenureIdAt(0)).isPositive();
  }

  @Test
  void aRenewalThatWasHeldUpCountsFromWhenItWasAskedFor() {
    world.wires().hold("controller-1", "cache-1");
    run(2);
    answers = false;
    world.wires().heal();
    run(0.01);

    assertThat(Duration.ofNanos(agent.lease().nanosLeft()))
        .isBetween(Duration.ofMillis(3000 + 540), Duration.ofMillis(3950 + 540));
  }

  @Test
  void aSuspendedMachineKnowsByItsWallClockThatItsLeaseHasRunOut() {
    server.suspend();
    run(10);
    server.resume();

    assertThat(serves()).isFalse();
  }

  @Test
  void aNewTenureServesOnlyOnceTheControllersHaveRecordedItsFence() {
    tell(new LeaseMessage.Release(grant(100, true).deed()));
    assertThat(heard).contains(new LeaseMessage.Released(List.of(grant(100, true).deed()), true));

    tell(new Assigned(++changes, List.of(), List.of(grant(200, false))));
    assertThat(storage.guard(POSITION)).isEqualTo(new Token(200));
    assertThat(heard).contains(new LeaseMessage.Installed(List.of(grant(200, false).deed())));
    assertThat(serves()).isFalse();

    tell(new Assigned(++changes, List.of(), List.of(grant(200, true))));
    assertThat(serves()).isTrue();
  }

  @Test
  void aLeaderThatStorageHasNotVouchedForKeepsALeaseGoingButRevivesNone() {
    vouched = false;
    run(20);
    assertThat(serves()).isTrue();

    answers = false;
    storage.setDown(true);
    run(6);
    Lease ofAPausedReader = agent.lease();
    answers = true;
    run(10);
    assertThat(serves()).isFalse();
    assertThat(agent.unbrokenTenureIdAt(POSITION)).isZero();
    assertThat(agent.isServing(POSITION)).isFalse();
    assertThat(agent.nextVersion(agent.tenureAt(POSITION), POSITION)).isNull();
    assertThat(ofAPausedReader.isValid()).isFalse();
    assertThat(recalled).containsExactly(Interval.ALL);

    vouched = true;
    run(1);
    assertThat(serves()).isTrue();
  }

  @Test
  void aTokenThatWasHeldBeforeIsNeverTakenAgain() {
    Tenure tenure = agent.tenureAt(POSITION);
    tell(new Assigned(changes + 1, List.of(), List.of(grant(200, true))));

    changes += 5; // The restored controllers have made other changes since.
    controller.run(session::close);
    world.runUntil(() -> !tenure.isUnbroken(POSITION), TERM);

    assertThat(agent.self()).isNull();
    assertThat(agent.lease().isValid()).isFalse();
  }

  @Test
  void aWelcomeThatLacksAChangeEndsTheLease() {
    changes = 0;
    controller.run(session::close);

    world.runUntil(() -> agent.self() == null, TERM);
    assertThat(serves()).isFalse();
  }

  @Test
  void haltedControllersEndServiceAtOnceAndTheReasonIsShown() {
    halt = "run recover";
    controller.run(session::close);
    run(0.1);

    assertThat(serves()).isFalse();
    assertThat(agent.trouble()).get().asString().contains(halt);
  }

  private void answer(Link<LeaseMessage> link, long call, LeaseMessage message) {
    heard.add(message);
    if (halt != null) {
      link.send(call, new LeaseMessage.Halted(halt));
    } else if (answers && message instanceof Hello) {
      link.send(call, new Welcome(LEASE, TERM, changes, grants, List.of(), vouched));
    } else if (answers && message instanceof Renew) {
      link.send(call, new Renewed(TERM, List.of(), vouched, LeaseMessage.LogEntry.NONE));
    }
  }

  private void tell(LeaseMessage message) {
    controller.run(() -> session.send(message));
    run(0.1);
  }

  private boolean serves() {
    Tenure tenure = agent.tenureAt(POSITION);
    return tenure != null && tenure.isUnbroken(POSITION) && tenure.isLeasedAt(POSITION);
  }

  private void run(double seconds) {
    world.runFor(Duration.ofMillis((long) (seconds * 1000)));
  }

  private static Grant grant(long token, boolean fenced) {
    return new Grant(new Deed(Interval.ALL, new Token(token)), 1, CacheServer.NOBODY, fenced);
  }

  /** A cache with nothing to recall or to finish. */
  private final class InstantDataPath implements DataPath {
    @Override
    public void prefetch(Interval interval, CacheServer from, Runnable done) {
      done.run();
    }

    @Override
    public void recall(Interval interval, Runnable done) {
      recalled.add(interval);
      done.run();
    }

    @Override
    public void drain(Interval interval, Runnable done) {
      done.run();
    }

    @Override
    public void ended(Interval interval) {}

    @Override
    public void writable(Interval interval) {}

    @Override
    public void leaseChanged(boolean valid) {}

    @Override
    public void mapChanged() {}
  }
}
