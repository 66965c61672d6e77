package dev.rangefence.storage.tablet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.raft.Entry;
import dev.rangefence.raft.disk.DiskSpace;
import dev.rangefence.storage.StorageFaults;
import dev.rangefence.storage.engine.Engine;
import dev.rangefence.storage.engine.RocksEngines;
import dev.rangefence.storage.tablet.Command.Abort;
import dev.rangefence.storage.tablet.Command.Activate;
import dev.rangefence.storage.tablet.Command.Begin;
import dev.rangefence.storage.tablet.Command.Changes;
import dev.rangefence.storage.tablet.Command.Discard;
import dev.rangefence.storage.tablet.Command.Freeze;
import dev.rangefence.storage.tablet.Command.HandOver;
import dev.rangefence.storage.tablet.Command.Import;
import dev.rangefence.storage.tablet.Command.LoseGuards;
import dev.rangefence.storage.tablet.Command.Open;
import dev.rangefence.storage.tablet.Command.Result;
import dev.rangefence.storage.tablet.Command.Retire;
import dev.rangefence.storage.tablet.Command.Seed;
import dev.rangefence.storage.tablet.Command.SetFloor;
import dev.rangefence.storage.tablet.Command.Split;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Guard;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.TabletInfo;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.replicated.StorageMessage.Elsewhere;
import dev.rangefence.store.replicated.StorageMessage.Install;
import dev.rangefence.store.replicated.StorageMessage.Installed;
import dev.rangefence.store.replicated.StorageMessage.Later;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Written;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two groups' machines on RocksDB, stepped by hand. Group 1 starts with all positions. */
final class TabletMachineTest {
  private static final Key KEY = Key.of("door");
  private static final Bytes LARGE = Bytes.wrap(new byte[20_000]);
  private static final Reply APPLIED = new Written(new WriteResult.Applied());

  private final RocksEngines engines =
      new RocksEngines(8 << 20, new DiskSpace(() -> Long.MAX_VALUE, 0));
  private final TabletMachine one = new TabletMachine(1, engines, Runnable::run, _ -> {});
  private final TabletMachine two = new TabletMachine(2, engines, Runnable::run, _ -> {});
  @TempDir Path folder;

  @BeforeEach
  void open() throws IOException {
    one.open(Files.createDirectory(folder.resolve("one")));
    two.open(Files.createDirectory(folder.resolve("two")));
    apply(one, new Seed(List.of(Interval.ALL)));
    apply(two, new Seed(List.of()));
    install(one, 5);
    write(one, 5, 1, LARGE);
  }

  @AfterEach
  void close() {
    one.close();
    two.close();
    engines.close();
  }

  @Test
  void aReplicaThatCaughtUpBySnapshotHasTheGuardsAndNothingOfItsOwn() throws IOException {
    install(one, 6);
    Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
    one.snapshot().writeTo(snapshot);
    long index = one.appliedIndex();
    write(one, 6, 1, null);

    one.restore(snapshot);

    assertThat(one.appliedIndex()).isEqualTo(index);
    assertThat(read(one).value()).isEqualTo(LARGE);
    assertThat(write(one, 5, 2, LARGE))
        .isEqualTo(new Written(new WriteResult.Fenced(new Token(6))));
  }

  @Test
  void aRestartKeepsTabletsSizesAndFloors() throws IOException {
    apply(one, new Split(route(one), new Records.Cut(0, 7, 9)));
    apply(one, new LoseGuards(false));
    List<TabletInfo> before = one.tablets().all().stream().map(Tablet::info).toList();

    one.close();
    one.open(folder.resolve("one"));

    assertThat(one.tablets().all()).extracting(Tablet::info).hasSize(2).isEqualTo(before);
    assertThat(((Installed) install(one, 5)).result()).isInstanceOf(InstallResult.GuardsLost.class);
  }

  @Test
  void aReplicaWhoseGuardsAreGoneDoesNotOpen() throws IOException {
    one.close();
    assertThat(StorageFaults.eraseGuards(folder.resolve("one"))).isEqualTo(1);
    assertThatThrownBy(() -> one.open(folder.resolve("one")))
        .hasMessageContaining("guards of 1 tablets are missing");
  }

  @Test
  void aHeadThatWasLookedUpEarlyDoesNotOutliveAChange() throws IOException {
    Command late =
        new Changes(List.of(Write.of(KEY, Version.of(new Token(5), 2), LARGE)), List.of());
    Reply overtaken = new Written(new WriteResult.Fenced(new Token(5)));
    one.prepare(late);
    write(one, 5, 3, null);
    assertThat(apply(one, late).replies()).containsExactly(overtaken);

    Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
    one.snapshot().writeTo(snapshot);
    two.prepare(late);
    two.restore(snapshot);
    assertThat(apply(two, late).replies()).containsExactly(overtaken);
  }

  @Test
  void anUnknownFormatIsRefused() throws IOException {
    one.close();
    try (Engine engine = engines.open(folder.resolve("one"))) {
      engine.write(List.of(new Engine.Put(Rows.HEADER, new byte[] {0, 0, 0, 4})));
    }
    assertThatThrownBy(() -> one.open(folder.resolve("one"))).hasMessageContaining("format 4");
  }

  @Test
  void aFloorThatWasAskedForBeforeTheLossIsNotTaken() {
    apply(one, new LoseGuards(true));
    SetFloor delayed = new SetFloor(new Token(10), one.appliedIndex());
    apply(one, delayed);
    install(one, 20);
    apply(one, new LoseGuards(true));

    assertThat(apply(one, delayed).accepted()).isFalse();
    assertThat(install(one, 15)).isEqualTo(new Later());
  }

  @Test
  void aMovedTabletTakesItsGuardsAlongAndItsOldGroupAnswersNothing() {
    move(one, two, 2);

    assertThat(write(one, 5, 2, LARGE)).isInstanceOf(Elsewhere.class);
    assertThat(read(one)).isEqualTo(Stored.ABSENT);
    assertThat(read(two).value()).isEqualTo(LARGE);
    assertThat(write(two, 4, 9, LARGE)).isInstanceOf(Written.class).isNotEqualTo(APPLIED);
    assertThat(write(two, 5, 2, null)).isEqualTo(APPLIED);
  }

  @Test
  void lateCopiesOfAMovesStepsDoNotBringAnEmptyTabletToLife() {
    List<Command> steps = move(one, two, 2);
    move(two, one, 1);

    steps.forEach(step -> apply(two, step));

    assertThat(two.tablets().all()).isEmpty();
    assertThat(read(one).value()).isEqualTo(LARGE);
  }

  @Test
  void aTabletIsActivatedOnlyOnceItIsSealedAndARestartKeepsTheSeal() throws IOException {
    TabletRoute arriving = new TabletRoute(Interval.ALL, 2, 2);
    Activate activate = Activate.of(arriving, one.tablets().all().getFirst());
    apply(two, new Open(arriving));
    assertThat(apply(two, activate).accepted()).isFalse();

    apply(two, new Command.Seal(arriving));
    two.close();
    two.open(folder.resolve("two"));

    assertThat(apply(two, activate).accepted()).isTrue();
  }

  @Test
  void anActivationThatAnEarlierReleaseLoggedNeedsNoSeal() {
    TabletRoute arriving = new TabletRoute(Interval.ALL, 2, 2);
    Guards.Image guards = one.tablets().all().getFirst().guards.image();
    apply(two, new Open(arriving));

    apply(two, new Command.ActivateUnsealed(arriving, guards));

    assertThat(write(two, 5, 2, LARGE)).isEqualTo(APPLIED);
  }

  @Test
  void recordsOfAnAbortedMoveDoNotSurviveIntoTheNext() {
    apply(one, new Begin(route(one), new GroupRoute(2, List.of())));
    TabletRoute aborted = new TabletRoute(Interval.ALL, route(one).generation(), 2);
    Import stale =
        new Import(aborted, List.of(new RecordCopy(KEY, Version.of(new Token(5), 1), LARGE)));
    apply(two, new Open(aborted));
    apply(two, stale);
    apply(one, new Abort(route(one)));
    write(one, 5, 2, null);
    install(one, 6);
    apply(one, new Command.ForgetTombstones(List.of(KEY)));
    assertThat(one.tablets().all().getFirst().bytes()).isZero();

    move(one, two, 2);

    assertThat(apply(two, stale).accepted()).isFalse();
    assertThat(read(two)).isEqualTo(Stored.ABSENT);
  }

  @Test
  void onlyAnEmptyGroupRetiresAndThenItTakesNoTablet() {
    assertThat(apply(one, new Retire()).accepted()).isFalse();
    assertThat(apply(two, new Retire()).accepted()).isTrue();
    assertThat(apply(two, new Open(new TabletRoute(Interval.ALL, 2, 2))).accepted()).isFalse();
    apply(two, new Seed(List.of(Interval.ALL)));
    assertThat(two.tablets().all()).isEmpty();
  }

  @Test
  void aViewOutlastsTheDiscardOfItsTablet() {
    try (Records before = one.records()) {
      move(one, two, 2);
      assertThat(before.read(KEY).value()).isEqualTo(LARGE);
    }
  }

  /** Returns the steps that the receiver was sent. */
  private static List<Command> move(TabletMachine from, TabletMachine to, int group) {
    apply(from, new Begin(route(from), new GroupRoute(group, List.of())));
    TabletRoute route = route(from);
    TabletRoute arriving = new TabletRoute(Interval.ALL, route.generation(), group);
    apply(from, new Freeze(route));
    assertThat(write(from, 5, 99, null)).isEqualTo(new Later());
    apply(from, new HandOver(route));
    assertThat(apply(from, new Abort(route)).accepted()).isFalse();
    try (Records records = from.records()) {
      List<Command> steps =
          List.of(
              new Open(arriving),
              new Import(arriving, records.records(Cursor.over(Interval.ALL)).records()),
              new Command.Seal(arriving),
              Activate.of(arriving, from.tablets().all().getFirst()));
      steps.forEach(step -> assertThat(apply(to, step).accepted()).isTrue());
      apply(from, new Discard(route));
      return steps;
    }
  }

  private static TabletRoute route(TabletMachine machine) {
    return machine.tablets().all().getFirst().route();
  }

  private static Stored read(TabletMachine machine) {
    try (Records records = machine.records()) {
      return records.read(KEY);
    }
  }

  private static Reply install(TabletMachine machine, long token) {
    Install install =
        new Install(Interval.at(KEY.position()), new Guard(new Token(token), new HolderId(1)));
    return apply(machine, new Changes(List.of(), List.of(install))).replies().getFirst();
  }

  @Test
  void aCompressedValueIsStoredSoAndItsResendMayComeInEitherForm() {
    Bytes plain = Bytes.utf8("y".repeat(20_000));
    Bytes compressed = Compression.compress(plain);

    assertThat(write(one, 5, 2, compressed)).isEqualTo(APPLIED);
    assertThat(write(one, 5, 2, plain)).isEqualTo(APPLIED);
    assertThat(write(one, 5, 2, Compression.compress(Bytes.utf8("x".repeat(20_000)))))
        .isNotEqualTo(APPLIED);
    try (Records records = one.records()) {
      assertThat(records.read(KEY).value()).isEqualTo(plain).matches(Compression::isCompressed);
      assertThat(records.cut(Interval.ALL))
          .matches(cut -> cut.lowerBytes() + cut.upperBytes() < 200);
    }
    assertThat(write(one, 5, 3, plain)).isEqualTo(APPLIED);
    assertThat(write(one, 5, 3, compressed)).isEqualTo(APPLIED);
  }

  @Test
  void theLastReleasesFormatIsKeptUntilTheFirstCompressedValue() throws IOException {
    write(one, 5, 1, LARGE);
    assertThat(formatOnDisk()).isEqualTo(2);

    write(one, 5, 2, Compression.compress(LARGE));
    assertThat(formatOnDisk()).isEqualTo(3);
    assertThat(write(one, 5, 3, LARGE)).isEqualTo(APPLIED);
    assertThat(formatOnDisk()).isEqualTo(3);
  }

  /** Of a snapshot, from which the machine then goes on. */
  private int formatOnDisk() throws IOException {
    Path snapshot = Files.createTempDirectory(folder, "snapshot");
    one.snapshot().writeTo(snapshot);
    one.restore(snapshot);
    try (Engine engine = engines.open(Files.createTempDirectory(folder, "copy"))) {
      engine.restore(snapshot);
      try (Engine.View view = engine.view()) {
        return ByteBuffer.wrap(view.get(Rows.HEADER)).getInt();
      }
    }
  }

  private static Reply write(
      TabletMachine machine, long token, int sequence, @Nullable Bytes value) {
    Write write = Write.of(KEY, Version.of(new Token(token), sequence), value);
    return apply(machine, new Changes(List.of(write), List.of())).replies().getFirst();
  }

  private static Result apply(TabletMachine machine, Command command) {
    Command logged = machine.codec().decode(machine.codec().encode(command));
    List<Result> results = machine.apply(List.of(new Entry<>(machine.appliedIndex() + 1, logged)));
    machine.tablets().checkInvariants();
    return results.getFirst();
  }
}
