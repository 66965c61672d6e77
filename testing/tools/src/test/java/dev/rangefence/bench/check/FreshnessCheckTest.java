package dev.rangefence.bench.check;

import static dev.rangefence.bench.check.Verdict.FRESH;
import static dev.rangefence.bench.check.Verdict.STALE;
import static dev.rangefence.bench.check.Verdict.WRONG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.bench.workload.Share;
import dev.rangefence.bench.workload.SyntheticTraffic;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.bench.workload.Workload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class FreshnessCheckTest {
  private static final int KEY = 4;
  private static final int PERMANENT_KEY = 5;

  private final Traffic traffic =
      new SyntheticTraffic(Workload.named("catalog").orElseThrow(), 1, 1, Share.ALL);
  private final Path file = Ledger.newFile();
  private final FreshnessCheck ledger = new FreshnessCheck(traffic, Share.ALL, file);

  FreshnessCheckTest() throws IOException {}

  private record Put(int number, byte[] value) {}

  private Put begin() {
    int number = ledger.begin(KEY, false);
    return new Put(number, ledger.value(KEY, number, 100));
  }

  private Put commit(Put put) {
    ledger.acknowledged(KEY, put.number(), false);
    return put;
  }

  private Verdict readNow(Put put) {
    return ledger.found(
        KEY, ledger.floor(KEY), ByteBuffer.wrap(put.value()), FreshnessCheck.NO_VERSION);
  }

  @Test
  void aValueIsStaleOnlyOnceItsSuccessorWasAcknowledgedBeforeTheReadBegan() {
    Put first = commit(begin());
    Put second = begin();
    long earlyFloor = ledger.floor(KEY);
    assertThat(readNow(second)).isEqualTo(FRESH);

    commit(second);

    assertThat(ledger.found(KEY, earlyFloor, ByteBuffer.wrap(first.value()), 0)).isEqualTo(FRESH);
    assertThat(readNow(first)).isEqualTo(STALE);
    assertThat(readNow(second)).isEqualTo(FRESH);
  }

  @Test
  void aQueryIsTornOnlyIfOneValueWasReplacedBeforeTheWriteOfAnotherBegan() {
    int[] keys = {KEY, KEY + 1};
    Put old = commit(begin());
    Put replacement = begin();
    int overlapping = ledger.begin(KEY + 1, false);
    commit(replacement);
    int later = ledger.begin(KEY + 1, false);

    assertThat(ledger.torn(keys, new int[] {old.number(), later})).isTrue();
    assertThat(ledger.torn(keys, new int[] {old.number(), overlapping})).isFalse();
    assertThat(ledger.torn(keys, new int[] {replacement.number(), later})).isFalse();
    assertThat(ledger.torn(keys, new int[] {0, later})).isFalse();
  }

  @Test
  void aValueOfUnknownOutcomeTearsNoQuery() {
    Put doubtful = begin();
    commit(begin());
    int later = ledger.begin(KEY + 1, false);

    assertThat(ledger.torn(new int[] {KEY, KEY + 1}, new int[] {doubtful.number(), later}))
        .isFalse();
  }

  @Test
  void overlappingWritesMayLandInEitherOrderAndADoubtfulOneAtAnyTime() {
    Put doubtful = begin();
    Put first = begin();
    Put second = commit(begin());
    commit(first);
    assertThat(readNow(first)).isEqualTo(FRESH);
    assertThat(readNow(second)).isEqualTo(FRESH);

    commit(begin());

    assertThat(readNow(first)).isEqualTo(STALE);
    assertThat(readNow(doubtful)).isEqualTo(FRESH);
  }

  @Test
  void notFoundIsFreshOnlyWhileADeleteCanExplainIt() {
    Put value = commit(begin());
    assertThat(ledger.missing(KEY, ledger.floor(KEY))).isEqualTo(STALE);

    int delete = ledger.begin(KEY, true);
    assertThat(ledger.missing(KEY, ledger.floor(KEY))).isEqualTo(FRESH);
    ledger.acknowledged(KEY, delete, true);
    assertThat(ledger.missing(KEY, ledger.floor(KEY))).isEqualTo(FRESH);
    assertThat(readNow(value)).isEqualTo(STALE);

    commit(begin());
    assertThat(ledger.missing(KEY, ledger.floor(KEY))).isEqualTo(STALE);
    assertThat(ledger.missing(PERMANENT_KEY, 0)).isEqualTo(WRONG);
  }

  @Test
  void anotherKeysValueARefusedOneAndAnyDamagedByteAreWrong() {
    Put put = commit(begin());
    assertThat(ledger.found(KEY + 1, 0, ByteBuffer.wrap(put.value()), 0)).isEqualTo(WRONG);
    assertThat(ledger.found(KEY, 0, ByteBuffer.wrap(put.value(), 0, 99), 0)).isEqualTo(WRONG);
    for (int i = 0; i < put.value().length; i++) {
      byte[] damaged = put.value().clone();
      damaged[i] ^= 1;
      assertThat(readNow(new Put(put.number(), damaged))).isEqualTo(WRONG);
    }

    Put refused = begin();
    ledger.refused(KEY, refused.number(), false);
    assertThat(readNow(refused)).isEqualTo(WRONG);
  }

  @Test
  void aProcessWithTheSameLedgerKnowsThisOnesWrites() {
    var reader = new FreshnessCheck(traffic, Share.ALL, file);
    var first = ByteBuffer.wrap(commit(begin()).value());
    assertThat(reader.found(KEY, reader.floor(KEY), first, 0)).isEqualTo(FRESH);

    commit(begin());

    assertThat(reader.found(KEY, reader.floor(KEY), first, 0)).isEqualTo(STALE);
  }

  @Test
  void anotherGeneratorsKeyMayNeverGoBackToALowerVersion() throws IOException {
    var reader = new FreshnessCheck(traffic, new Share(1, 2), Ledger.newFile());
    var value = ByteBuffer.wrap(begin().value());

    assertThat(reader.found(KEY, reader.floor(KEY), value, 7)).isEqualTo(FRESH);
    assertThat(reader.found(KEY, reader.floor(KEY), value, 7)).isEqualTo(FRESH);
    assertThat(reader.found(KEY, reader.floor(KEY), value, 6)).isEqualTo(STALE);
  }
}
