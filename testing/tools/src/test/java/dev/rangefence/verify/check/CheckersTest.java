package dev.rangefence.verify.check;

import static dev.rangefence.verify.history.Event.Kind.DATA_DESTROYED;
import static dev.rangefence.verify.history.Event.Kind.REPAIR;
import static dev.rangefence.verify.history.Operation.IF_ABSENT;
import static dev.rangefence.verify.history.Operation.IF_PRESENT;
import static dev.rangefence.verify.history.Operation.Outcome.REFUSED;
import static dev.rangefence.verify.history.Operation.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.verify.history.Values;
import java.util.function.Supplier;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Each checker is shown a planted violation, and its nearest lawful neighbour. */
class CheckersTest {
  private static Story put1() {
    return new Story().put(1, 10);
  }

  private static void accepts(Checker checker, Story story) {
    assertThat(checker.check(story.history()).violations()).isEmpty();
  }

  private static void catches(Checker checker, Story story, String what) {
    assertThat(checker.check(story.history()).violations())
        .singleElement()
        .asString()
        .contains(what);
  }

  @Nested
  class Durability {
    private final Checker lost = new NothingLost();

    @Test
    void storageHoldsTheLastAcknowledgedWriteOrADoubtfulOne() {
      accepts(lost, put1().put(2, 20).audit(2, 20));
      accepts(lost, put1().put(2, UNKNOWN).audit(1, 10));
      accepts(lost, put1().put(2, UNKNOWN).audit(2, 20));
      catches(lost, put1().put(2, 20).audit(1, 10), "older version");
      catches(lost, put1().audit(0, 0), "absent although");
      catches(lost, put1().delete(20).audit(1, 10), "older version");
    }

    @Test
    void aCacheThatStillHasTheValueHidesNothing() {
      catches(lost, put1().put(2, 20).read(2, 20).audit(1, 10), "older version");
      catches(lost, put1().read(1, 10), "never read back");
    }

    @Test
    void aStaleReadIsNotALoss() {
      accepts(lost, put1().put(2, 20).read(1, 10).audit(2, 20));
    }
  }

  @Nested
  class Freshness {
    private final Checker stale = new NothingStale();

    @Test
    void anOldValueMayBeReadOnlyWhileTheWriteIsOpen() {
      accepts(stale, put1().put(2, 20).meanwhile().read(1, 10));
      catches(stale, put1().put(2, 20).read(1, 10), "older version");
      catches(stale, put1().delete(20).read(1, 10), "older version");
    }

    @Test
    void aDoubtfulWriteMayLandAtAnyTimeButStaysOnceSeen() {
      accepts(stale, put1().put(2, UNKNOWN).after(90).read(1, 10).read(2, 20));
      catches(stale, put1().put(2, UNKNOWN).read(2, 20).read(1, 10), "older version");
      catches(stale, put1().read(2, 20).put(2, UNKNOWN), "before its write began");
    }

    @Test
    void aLateWriteThatLowersTheVersionIsCaught() {
      catches(stale, put1().put(2, UNKNOWN).put(3, 30).read(2, 20), "older version");
    }

    @Test
    void aFalseNotFoundIsCaught() {
      accepts(stale, put1().meanwhile().readAbsent());
      accepts(stale, put1().delete(20).readAbsent().put(2, 30));
      catches(stale, put1().readAbsent().delete(20), "absent although");
      catches(stale, put1().delete(20).put(2, 30).readAbsent(), "absent although");
    }

    @Test
    void aDoubtfulDeleteExplainsOneAbsenceAndARefusedOneNone() {
      accepts(stale, put1().delete(UNKNOWN).put(2, 20).readAbsent().readAbsent());
      catches(stale, put1().delete(UNKNOWN).readAbsent().put(2, 20).readAbsent(), "more often");
      catches(stale, put1().delete(UNKNOWN).readAbsent().read(1, 10), "absent although");
      catches(stale, put1().readAbsent().delete(UNKNOWN), "absent although");
      catches(stale, put1().delete(REFUSED).readAbsent(), "absent although");
    }

    @Test
    void writesThatCommitAsOneShowOneValue() {
      accepts(stale, put1().meanwhile().put(2, 10).read(2, 10));
      catches(stale, put1().meanwhile().put(2, 10).read(2, 10).read(1, 10), "two values");
      catches(stale, put1().put(2, 10), "before its write began");
    }

    @Test
    void twoCompareAndSetsCannotBothWin() {
      accepts(stale, put1().onlyIf(10).put(2, 20).meanwhile().onlyIf(10).conflict(3, 20));
      catches(stale, put1().onlyIf(10).put(2, 20).meanwhile().onlyIf(10).put(3, 30), "condition");
      catches(stale, put1().onlyIf(10).put(2, 20).meanwhile().onlyIf(10).put(3, 20), "two cond");
    }

    @Test
    void aCommittedCompareAndSetWhoseReplyWasLostIsNoConflict() {
      accepts(stale, put1().onlyIf(10).put(2, UNKNOWN).read(2, 20));
      catches(stale, put1().onlyIf(10).conflict(2, 20), "no write made");
    }

    @Test
    void conditionsOnAbsenceAndPresenceAreChecked() {
      accepts(stale, put1().delete(20).onlyIf(IF_ABSENT).put(2, 30).onlyIf(IF_PRESENT).put(3, 40));
      catches(stale, put1().onlyIf(IF_ABSENT).put(2, 20), "absent although");
      catches(stale, put1().delete(20).onlyIf(IF_PRESENT).put(2, 30), "condition");
      catches(stale, put1().onlyIf(10).conflict(2, 10), "although the condition held");
      catches(stale, put1().put(2, 20).onlyIf(20).conflict(3, 10), "older version");
    }

    @Test
    void bytesThatNobodyWroteAreCaught() {
      catches(stale, put1().read(Values.GARBLED, 10), "damaged or another key's");
      catches(stale, put1().read(7, 10), "nobody wrote");
    }
  }

  @Nested
  class DestroyedData {
    private final Checker stale = new NothingStale();

    private Story destroyed() {
      return put1().event(DATA_DESTROYED).after(1);
    }

    @Test
    void keysAreAbsentAgainAndVersionsMayStartOver() {
      accepts(stale, destroyed().put(2, 5).read(2, 5));
    }

    @Test
    void anOldValueIsServedOnlyUntilTheNewClusterCommits() {
      accepts(stale, destroyed().read(1, 10).put(2, 5));
      catches(stale, destroyed().put(2, 5).read(1, 10), "nobody wrote");
      catches(stale, destroyed().put(2, 10).read(1, 10), "nobody wrote");
    }
  }

  @Nested
  class Fencing {
    private final Checker late = new NothingLateOrTwice();

    @Test
    void aRefusedWriteIsNeverSeen() {
      accepts(late, put1().put(2, UNKNOWN).read(2, 20));
      catches(late, put1().put(2, REFUSED).after(90).audit(2, 20), "turned down");
      catches(late, put1().onlyIf(5).conflict(2, 10).read(2, 20), "turned down");
    }

    @Test
    void aWriteThatHasEndedUndoesNoLaterOne() {
      catches(late, put1().put(2, UNKNOWN).put(3, 20).read(2, 30), "undid");
      catches(late, put1().put(2, UNKNOWN).delete(20).after(90).audit(2, 30), "undid");
      catches(late, put1().put(2, UNKNOWN).onlyIf(5).conflict(3, 10).read(2, 30), "undid");
      catches(late, put1().delete(UNKNOWN).put(3, 20).readAbsent(), "undid");
      accepts(late, put1().put(2, UNKNOWN).meanwhile().put(3, 20).read(2, 30));
      accepts(late, put1().put(2, UNKNOWN).read(1, 10).read(2, 20).put(3, 30));
      accepts(late, put1().delete(UNKNOWN).meanwhile().put(3, 20).readAbsent());
      accepts(late, put1().delete(UNKNOWN).put(3, 20).delete(UNKNOWN).readAbsent());
    }

    @Test
    void aResentWriteKeepsItsVersion() {
      catches(late, put1().put(2, 20).read(1, 30), "twice");
      catches(late, put1().put(2, UNKNOWN).read(2, 20).put(3, 30).read(2, 40), "twice");
    }
  }

  @Nested
  class Outages {
    private final Checker out = new OutagesEnd();

    @Test
    void anOutageIsCountedFromTheFault() {
      accepts(out, put1().fault().after(5).put(2, REFUSED).after(24).put(3, 30));
      catches(out, put1().fault().after(5).put(2, REFUSED).after(26).put(3, 30), "out for 31.0 s");
    }

    @Test
    void aKeyThatIsSeldomUsedGetsNoMoreTime() {
      accepts(out, put1().fault().after(20).put(2, REFUSED).after(9).put(3, 30));
      catches(out, put1().fault().after(20).put(2, REFUSED).after(11).put(3, 30), "31.0 s");
    }

    @Test
    void aFaultThatTheKeyOutlivedOrThatIsLongPastIsNotBlamed() {
      accepts(out, put1().fault().after(60).put(2, REFUSED).put(3, 30));
      accepts(out, new Story().fault().after(1).put(1, 10).after(60).put(2, REFUSED).put(3, 30));
    }

    @Test
    void aWriteInFlightIsBlamedOnTheFaultThatCutItShort() {
      accepts(
          out, put1().fault().after(5).put(2, UNKNOWN).meanwhile().fault().after(26).put(3, 30));
      catches(out, put1().fault().after(5).put(2, UNKNOWN).fault().after(26).put(3, 30), "31.0 s");
    }

    @Test
    void anOutageWithoutAMajorityIsCountedFromTheRepair() {
      Supplier<Story> repaired =
          () -> put1().fault().after(1).put(2, REFUSED).after(40).event(REPAIR);
      accepts(out, repaired.get().after(29).put(3, 30));
      catches(out, repaired.get().after(31).put(3, 30), "out for 31.0 s");
      catches(out, put1().event(REPAIR).after(1).put(2, REFUSED).after(31).put(3, 30), "31.0 s");
    }

    @Test
    void readsThatWorkDoNotExcuseWritesThatDoNot() {
      Story story = put1().put(2, UNKNOWN).after(20).read(1, 10).after(20).put(3, REFUSED);
      catches(out, story, "out for over 40.0 s");
      catches(out, put1().failedRead().after(31).read(1, 10), "out for 31.0 s");
    }
  }
}
