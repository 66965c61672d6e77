package dev.rangefence.client.reads;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.links.Connection;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.client.operations.Retries;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The server turns away each miss that has no permit. It answers 2,000 others a second, and sheds
 * those that would wait over 100 ms for their turn.
 */
class AdmissionTest {
  private static final int CAPACITY = 2000;
  private static final Duration LONGEST_WAIT = ofMillis(100);
  private static final Failure SHED = new Failure(Reason.OVERLOADED, "shed");

  private final SimWorld world = new SimWorld(1);
  private final Loop loop = world.process("app", Role.CLIENT).loop();
  private final Admission admission = new Admission(loop, new Retries(loop));
  private final List<Long> answerWaits = new ArrayList<>();
  private final List<Long> refusalWaits = new ArrayList<>();
  private long busyUntilNanos = loop.clock().nanos();

  private int capacity = CAPACITY;
  private Duration delay = Duration.ZERO;
  private int hitsEvery;
  private boolean closedLoop;
  private boolean afterOutage;
  private int begun;
  private int hits;
  private int turnedAway;

  /** Of one key, on a link that is never full. */
  private abstract class Read extends AdmittedRead<Boolean> {
    Read(long deadlineNanos) {
      super(admission, deadlineNanos, 1);
    }

    @Override
    List<Connection> servers() {
      return List.of();
    }
  }

  private void read() {
    read(ofSeconds(5));
  }

  private void read(Duration timeout) {
    long beganNanos = loop.clock().nanos();
    Read read =
        new Read(beganNanos + timeout.toNanos()) {
          @Override
          public void start() {
            long nowNanos = loop.clock().nanos();
            if (busyUntilNanos - nowNanos > LONGEST_WAIT.toNanos()) {
              loop.execute(() -> admission.retry(this, SHED, 1, this::start));
            } else {
              busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + 1_000_000_000 / capacity;
              loop.schedule(busyUntilNanos - nowNanos + delay.toNanos(), () -> finish(true));
            }
          }
        };
    read.metOutage = afterOutage;
    read.future.whenComplete((answer, failure) -> {
      (failure == null ? answerWaits : refusalWaits).add(loop.clock().nanos() - beganNanos);
      admission.ended(read, failure == null);
      if (closedLoop) {
        loop.execute(this::read);
      }
    });
    admission.admit(read, () -> send(read));
  }

  private void send(Read read) {
    if (read.ticket != null) {
      admission.missed(read);
      read.start();
    } else if (hitsEvery > 0 && ++begun % hitsEvery == 0) {
      hits++;
      admission.ended(read, true);
    } else {
      turnedAway++;
      admission.retry(read, SHED, 0, read::start);
    }
  }

  private void offer(int perSecond, Duration time) {
    hits = 0;
    turnedAway = 0;
    answerWaits.clear();
    refusalWaits.clear();
    for (long i = 0; i < time.toMillis() * perSecond / 1000; i++) {
      loop.schedule(i * 1_000_000_000 / perSecond, this::read);
    }
    world.runFor(time);
  }

  @Test
  void aLateReadBlamesWhatTookMostOfItsTime() {
    assertThat(reasonAfterBeingShedFor(ofSeconds(4))).isEqualTo(Reason.OVERLOADED);
    assertThat(reasonAfterBeingShedFor(ofSeconds(1))).isEqualTo(Reason.UNAVAILABLE);
  }

  private Reason reasonAfterBeingShedFor(Duration time) {
    long deadlineNanos = loop.clock().nanos() + ofSeconds(5).toNanos();
    Read read =
        new Read(deadlineNanos) {
          @Override
          public void start() {}
        };
    admission.retry(read, SHED, 0, read::start);
    world.runFor(time);
    admission.retry(read, SHED, 1, read::start);
    read.obstacle = new Failure(Reason.UNAVAILABLE, "the key's range has moved");
    read.timeOut();
    return read.future.handle((answer, late) -> ((ReadException) late).reason()).join();
  }

  @Test
  void aBurstWaitsItsTurn() {
    for (int i = 0; i < 2 * CAPACITY; i++) {
      loop.execute(this::read);
    }
    world.runFor(ofSeconds(3));

    assertThat(answerWaits).hasSize(2 * CAPACITY);
  }

  @Test
  void aServerThatStartsColdCostsTimeAndNoRead() {
    capacity = CAPACITY / 10;
    offer(CAPACITY / 2, ofSeconds(3));
    assertThat(refusalWaits).isEmpty();

    capacity = CAPACITY;
    offer(CAPACITY / 2, ofSeconds(6));
    assertThat(refusalWaits).isEmpty();
    assertThat(answerWaits.get(answerWaits.size() - 1)).isLessThan(ofMillis(10).toNanos());
  }

  @Test
  void aServerThatStaysColdForLongerCostsNoRead() {
    capacity = CAPACITY / 10;
    world.after(ofMillis(4500).toNanos(), () -> capacity = CAPACITY);
    offer(CAPACITY / 2, ofSeconds(10));

    assertThat(refusalWaits).isEmpty();
  }

  @Test
  void nearCapacityAStallCostsNoReadThatHasTime() {
    world.after(ofSeconds(1).toNanos(), () -> busyUntilNanos += ofMillis(3500).toNanos());
    offer(CAPACITY * 9 / 10, ofSeconds(10));

    assertThat(refusalWaits).isEmpty();
  }

  @Test
  void theBacklogOfAnOutageCostsNoReadThatStillHasTime() {
    capacity = CAPACITY / 10;
    world.after(ofSeconds(2).toNanos(), () -> capacity = 4 * CAPACITY);
    loop.execute(() -> {
      afterOutage = true;
      for (int leftMillis = 2500; leftMillis < 5000; leftMillis++) {
        read(ofMillis(leftMillis));
      }
      afterOutage = false;
    });
    offer(CAPACITY / 2, ofSeconds(6));

    assertThat(refusalWaits)
        .hasSizeLessThan(1000)
        .allMatch(nanos -> nanos > ofMillis(1500).toNanos());
  }

  @Test
  void answersThatAreSlowWithoutAQueueCostNoRead() {
    offer(CAPACITY / 2, ofSeconds(1));
    delay = ofMillis(400);
    offer(CAPACITY / 2, ofSeconds(20));

    assertThat(refusalWaits).isEmpty();
  }

  @Test
  void aReadWithAShortTimeoutGetsNoOtherRefused() {
    for (int i = 0; i < CAPACITY; i++) {
      Duration timeout = i == CAPACITY / 2 ? ofMillis(1) : ofSeconds(5);
      loop.execute(() -> read(timeout));
    }
    offer(CAPACITY / 2, ofSeconds(3));

    assertThat(refusalWaits).hasSize(1);
  }

  @Test
  void aLastingOverloadCostsOnlyTheSurplusWhichIsRefusedSoon() {
    offer(4 * CAPACITY, ofSeconds(6));

    offer(4 * CAPACITY, ofSeconds(5));
    assertThat(answerWaits)
        .hasSizeGreaterThan(5 * CAPACITY * 95 / 100)
        .allMatch(nanos -> nanos < ofMillis(200).toNanos());
    assertThat(refusalWaits).isNotEmpty().allMatch(nanos -> nanos < ofMillis(25).toNanos());

    offer(CAPACITY / 2, ofSeconds(1));
    offer(CAPACITY / 2, ofSeconds(1));
    assertThat(refusalWaits).isEmpty();
  }

  @Test
  void twiceTheCapacityIsKnownToLastAfterEightSeconds() {
    offer(2 * CAPACITY, ofSeconds(8));

    offer(2 * CAPACITY, ofSeconds(3));
    assertThat(answerWaits).hasSizeGreaterThan(3 * CAPACITY * 95 / 100);
    assertThat(refusalWaits).isNotEmpty().allMatch(nanos -> nanos < ofMillis(25).toNanos());
  }

  @Test
  void callersWhoTryAgainAtOnceDoNotKeepAnOverloadGoing() {
    offer(4 * CAPACITY, ofSeconds(6));
    world.runFor(ofMillis(200));
    closedLoop = true;
    for (int caller = 0; caller < 100; caller++) {
      loop.execute(this::read);
    }
    world.runFor(ofSeconds(3));

    offer(0, ofSeconds(1));
    assertThat(answerWaits).hasSizeGreaterThan(CAPACITY * 95 / 100);
    assertThat(refusalWaits).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "callers that ask again as soon as they are refused pass for a lasting surplus",
      withExceptions = AssertionError.class)
  void callersWhoQueueForASecondAreNotRefusedForLongAfterAStall() {
    closedLoop = true;
    for (int caller = 0; caller < CAPACITY; caller++) {
      loop.execute(this::read);
    }
    offer(0, ofSeconds(3));
    assertThat(refusalWaits).isEmpty();
    busyUntilNanos += ofSeconds(4).toNanos();
    offer(0, ofSeconds(10));
    assertThat(refusalWaits).isNotEmpty();

    offer(0, ofSeconds(3));
    assertThat(answerWaits).hasSizeGreaterThan(3 * CAPACITY * 95 / 100);
    assertThat(refusalWaits.size()).isZero();
  }

  @Test
  void theSurplusStaysInTheClientOnlyWhileNextToNoReadIsAHit() {
    offer(4 * CAPACITY, ofSeconds(5));
    offer(4 * CAPACITY, ofSeconds(1));
    assertThat(turnedAway).isLessThan(CAPACITY / 2);

    hitsEvery = 8;
    offer(4 * CAPACITY, ofSeconds(2));
    offer(4 * CAPACITY, ofSeconds(1));
    assertThat(hits).isEqualTo(4 * CAPACITY / hitsEvery);
  }

  @Test
  @ExpectedToFail(
      value = "one limit covers all storage groups",
      withExceptions = AssertionError.class)
  void oneGroupThatShedsFailsNoMissOfAnother() {
    capacity = 5;
    List<Read> ofASoundGroup = new ArrayList<>();
    loop.every(
        ofMillis(50),
        () -> {
          Read read =
              new Read(loop.clock().nanos() + ofSeconds(5).toNanos()) {
                @Override
                public void start() {
                  admission.missed(this);
                  finish(true);
                  admission.ended(this, true);
                }
              };
          ofASoundGroup.add(read);
          admission.admit(read, read::start);
        });

    offer(100, ofSeconds(30));

    assertThat(ofASoundGroup).noneMatch(read -> read.future.isCompletedExceptionally());
  }
}
