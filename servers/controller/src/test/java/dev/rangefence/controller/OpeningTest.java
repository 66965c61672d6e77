package dev.rangefence.controller;

import static dev.rangefence.cache.owner.Openness.CLOSED;
import static dev.rangefence.cache.owner.Openness.OPEN;
import static dev.rangefence.cache.owner.Openness.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.cache.owner.Openness;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A closed cluster opens once, and no server owns a range on older news than another's (I9). */
class OpeningTest extends Story {
  private static final Bytes SOURCE = Bytes.utf8("a backup");

  private boolean closed = true;

  @Override
  boolean isFoundedClosed() {
    return closed;
  }

  @Test
  void itStaysClosedThroughRestartsOfEveryProcess() {
    restore(cluster.group().end().index());
    a.process.crash();
    cluster.startOwner(a.name());
    cluster.runFor(seconds(15));

    assertThat(openness()).containsOnly(CLOSED);
  }

  @Test
  void aServerThatRestartsAssumesNothingUntilItIsWelcomed() {
    killControllers();
    a.process.crash();

    Owner restarted = cluster.startOwner(a.name());
    cluster.runFor(seconds(1));

    assertThat(restarted.agent.openness()).isEqualTo(UNKNOWN);
  }

  @Test
  void itOpensOnlyOnceStorageSaysSoAndThenForAllServers() {
    banner(Loading.BANNERS, SOURCE);
    assertThatThrownBy(() -> cluster.await(cluster.admin.open())).hasMessageContaining("no record");
    assertThat(openness()).containsOnly(CLOSED);

    open();

    assertThat(openness()).containsOnly(OPEN);
    assertThatThrownBy(() -> cluster.await(cluster.admin.create(true)))
        .hasMessageContaining("open");
  }

  @Test
  void aServerThatMissedTheOpeningKnowsOfItFromItsNextWelcome() {
    cutFromControllers(a);
    cluster.runUntil(this::takenOver, seconds(10));
    cluster.settle(seconds(10));
    open();
    assertThat(a.agent.openness()).isEqualTo(CLOSED);

    cluster.world.wires().heal();
    cluster.world.wires().holdAt("*", "*", LeaseMessage.Closed.class::isInstance);
    cluster.runFor(seconds(2));

    assertThat(a.agent.openness()).isEqualTo(OPEN);
  }

  @Test
  void theNewsComesBeforeAnyLaterGrant() {
    banner(Loading.BANNERS, Loading.OPENED);
    cluster.admin.open();
    cluster.runUntil(() -> a.agent.openness() == OPEN, seconds(1));

    cluster.admin.move(POSITION, b.name());
    cluster.runUntil(() -> b.serves(POSITION), seconds(1));

    assertThat(b.agent.openness()).isEqualTo(OPEN);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void rebuiltControllersKeepItClosedThoughStorageHasLostAllTabletsButOne(int kept) {
    banner(bannersOf(kept), SOURCE);

    loseTheControllers();

    assertThat(openness()).containsOnly(CLOSED);
  }

  /** A loader opens it on condition of the versions that the banners had before its read-back. */
  @Test
  void aRecoveryEndsTheVersionOfEveryBannerThoughNoneWasLost() {
    banner(Loading.BANNERS, SOURCE);
    List<Version> before = storedBanners().stream().map(Stored::version).toList();
    loseTheControllers();

    assertThat(storedBanners()).allMatch(banner -> SOURCE.equals(banner.value()));
    assertThat(storedBanners()).map(Stored::version).doesNotContainAnyElementsOf(before);
  }

  @Test
  void recoveredControllersKeepItClosedThoughNoLoaderHasWrittenAnything() {
    loseTheControllers();

    assertThat(openness()).containsOnly(CLOSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ofTheLastReleasesClustersTheyCloseOnlyOneThatIsHalfRestored(
      boolean half, @TempDir Path disk) {
    closed = false;
    open(disk, settings());
    banner(half ? bannersOf(3) : List.of(), Bytes.utf8("unfinished"));
    eraseTheCharter();

    loseTheControllers();

    assertThat(openness()).containsOnly(half ? CLOSED : OPEN);
  }

  @Test
  void recoveredControllersKeepItOpenThoughOnlyOneBannerSaysSo() {
    banner(Loading.BANNERS, SOURCE);
    banner(Loading.BANNERS.subList(0, 1), Loading.OPENED);
    cluster.await(cluster.admin.open());
    eraseTheCharter();

    loseTheControllers();

    assertThat(openness()).containsOnly(OPEN);
  }

  @Test
  void controllersFromACopyOfJustBeforeTheOpeningGrantNothingUntilTheyKnowOfIt() {
    cluster.runFor(seconds(3));
    long copy = cluster.group().end().index();
    cutControllersFromStorage(); // Or their new stake would halt the copy.
    banner(Loading.BANNERS, Loading.OPENED);
    cluster.admin.withTimeout(seconds(1)).open();
    cluster.runFor(seconds(1));
    restore(copy);
    CompletableFuture<Void> storageAnswers = new CompletableFuture<>();
    cluster
        .controllers
        .keySet()
        .forEach(name -> cluster.wires.get(name).keysAnswer = storageAnswers);
    Owner newcomer = cluster.startOwner("cache-4");
    cluster.runFor(seconds(10));
    cluster.admin.move(POSITION, newcomer.name());
    cluster.runFor(seconds(10));

    assertThat(List.of(a, b, c)).allMatch(owner -> owner.agent.openness() == OPEN);
    assertThat(newcomer.agent.openness()).isEqualTo(CLOSED);
    assertThat(cluster.statusOf(newcomer).ranges()).isZero();

    storageAnswers.complete(null);
    cluster.runUntil(() -> newcomer.serves(POSITION), seconds(5));
    assertThat(openness()).containsOnly(OPEN);
  }

  @Test
  void recoveredControllersKeepItOpenThoughEveryBannerHasGoneBack() {
    open();
    banner(Loading.BANNERS, SOURCE);

    loseTheControllers();

    assertThat(openness()).containsOnly(OPEN);
  }

  @Test
  void recoveredControllersKeepItOpenThoughEveryBannerIsGone() {
    open();
    cluster.erase(Loading.BANNERS);

    loseTheControllers();

    assertThat(openness()).containsOnly(OPEN);
  }

  @Test
  void aCopyFromBeforeTheOpeningIsRecoveredOpen() {
    long copy = cluster.group().end().index();
    open();
    cluster.erase(Loading.BANNERS);

    restore(copy);
    cluster.await(cluster.admin.recover());

    assertThat(cluster.await(cluster.admin.isClosed())).isFalse();
  }

  private void open() {
    banner(Loading.BANNERS, Loading.OPENED);
    cluster.await(cluster.admin.open());
  }

  private List<Openness> openness() {
    return cluster.owners.values().stream().map(owner -> owner.agent.openness()).toList();
  }

  private List<Stored> storedBanners() {
    Owner owner = cluster.owners.get(a.name());
    Wire store = cluster.wires.get(owner.name());
    return Loading.BANNERS.stream()
        .map(banner -> cluster.await(owner.process.call(() -> store.read(banner))))
        .toList();
  }

  private static List<Key> bannersOf(int tablet) {
    return Loading.BANNERS.stream()
        .filter(banner -> Wire.TABLETS.get(tablet).contains(banner.position()))
        .toList();
  }

  private void banner(List<Key> banners, Bytes value) {
    for (Key banner : banners) {
      long position = banner.position();
      cluster.runUntil(() -> cluster.takesWrites(position), seconds(5));
      Owner owner = cluster.ownerAt(position);
      Version version = owner.agent.nextVersion(owner.agent.tenureAt(position), position);
      Wire store = cluster.wires.get(owner.name());
      assertThat(cluster.await(owner.process.call(() -> store.write(banner, version, value))))
          .isInstanceOf(WriteResult.Applied.class);
    }
  }
}
