package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.owner.Openness;
import dev.rangefence.control.admin.ImportMarks;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.CharterKeys;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only a loader is served while the cluster is closed, and it writes nothing after that (I9). */
final class ClosedClusterTest extends Story {
  private static final Request SCAN = new Request.Scan(Interval.ALL, null);

  private final RawClient loader =
      new RawClient(world.process(Loading.CLIENT_NAME, Role.CLIENT), "a", a.clock());

  @BeforeEach
  void close() {
    a.owner().openness = Openness.CLOSED;
  }

  @Test
  void anApplicationNeitherReadsNorWrites() {
    committed(loader.put("k", "v"));
    Request list = client.askFor(new PageRequest(Prefix.of("{t}"), null, 9), false, false);
    Request read = new Request.Read(epoch(), false, new AskBatch(1).add(Key.of("k"), 0, false));

    assertThat(
            List.of(client.call(read), client.call(list), client.call(SCAN), client.put("k", null)))
        .extracting(reply -> ((Reply.Refused) await(reply)).cause())
        .containsOnly(Loading.CLOSED);
    assertThat(await(loader.get("k"))).isEqualTo("v");
  }

  @Test
  void aClientThatTakesALoadersNameWithoutTheAdminRightNeitherReadsNorWrites() {
    loader.process.appearAs(
        new Peer("simulated", Loading.CLIENT_NAME, Role.CLIENT, Set.of(Right.READ, Right.WRITE)));

    assertThat(refusalOf(loader.put(Loading.BANNERS.getFirst().toUtf8(), "opened")))
        .isEqualTo(Refusal.FORBIDDEN);
    assertThat(refusalOf(loader.put("k", "v"))).isEqualTo(Refusal.FORBIDDEN);
    assertThat(refusalOf(loader.call(SCAN))).isEqualTo(Refusal.FORBIDDEN);
  }

  /**
   * Its {@code restore --abandon} would open the cluster while storage still took a load's keys.
   */
  @Test
  void aLoaderOfAnEarlierReleaseCannotOpenTheCluster() {
    loader.process.runRelease(ClusterVersion.V0_4);

    var reply = loader.put(Loading.BANNERS.getFirst().toUtf8(), "opened");

    assertThat(await(reply)).isInstanceOf(Reply.Refused.class);
    assertThat(refusalOf(reply)).isEqualTo(Refusal.FORBIDDEN);
    assertThat(((Reply.Refused) await(reply)).cause()).contains("command of release 0.5");
  }

  @Test
  void aServerThatHasYetToBeWelcomedHasEverybodyTryAgain() {
    a.owner().openness = Openness.UNKNOWN;

    assertThat(refusalOf(client.call(SCAN))).isEqualTo(Refusal.UNAVAILABLE);
    assertThat(refusalOf(loader.put("k", "v"))).isEqualTo(Refusal.UNAVAILABLE);
  }

  /** A loader's reads of its receipts find nothing, which in an open cluster starts a scan. */
  @Test
  void aKeyThatALoaderPutsStraightIntoStorageIsNotRuledOut() {
    IntStream.range(0, 10).forEach(i -> await(loader.get("not found, on each of the loops " + i)));
    world.runFor(Duration.ofSeconds(2));
    seed("k", "v");
    a.owner().openness = Openness.OPEN;

    assertThat(await(client.get("k"))).isEqualTo("v");
  }

  @Test
  void aLoaderThatWakesUpLateUndoesNoDelete() {
    committed(loader.put("k", "v"));
    a.owner().openness = Openness.OPEN;
    committed(client.put("k", null));

    assertThat(refusalOf(loader.put("k", "v"))).isEqualTo(Refusal.FORBIDDEN);
    assertThat(stored("k")).isEqualTo("absent");
  }

  /** The second write would lead a commit, and the third would be taken into the delete's. */
  @Test
  void aLoadersWritesThatWereWaitingAsTheClusterOpenedDoNotGoToStorage() {
    Runnable reply = a.stores().writes.shut();
    loader.put("k", "first");
    CompletableFuture<CacheMessage> second = loader.put("k", "second");
    settle();
    a.owner().openness = Openness.OPEN;
    CompletableFuture<CacheMessage> delete = client.put("k", null);
    settle();
    CompletableFuture<CacheMessage> third = loader.put("k", "third");
    settle();
    reply.run();

    committed(delete);
    assertThat(List.of(refusalOf(second), refusalOf(third))).containsOnly(Refusal.FORBIDDEN);
    assertThat(stored("k")).isEqualTo("absent");
  }

  @Test
  void aLoaderGetsNoRelayWhoseNameTheOwnerWouldSee() {
    Request relay = new Request.Relay(a.identity().address());

    assertThat(await(client.call(relay))).isInstanceOf(Reply.Pong.class);
    assertThat(refusalOf(loader.call(relay))).isEqualTo(Refusal.WRONG_OWNER);
  }

  @Test
  void noApplicationWritesAKeyThatDeputiesWouldLeaveOut() {
    a.owner().openness = Openness.OPEN;
    String hidden = Loading.BANNERS.getFirst().toUtf8() + "mine";
    RawClient gateway = new RawClient(world.process("gateway", Role.GATEWAY), "a", a.clock());

    assertThat(refusalOf(client.put(hidden, "v"))).isEqualTo(Refusal.FORBIDDEN);
    committed(client.put("{rangefence-gateway:mine}", "v"));
    assertThat(refusalOf(gateway.put(hidden, "v"))).isEqualTo(Refusal.FORBIDDEN);
  }

  @Test
  void aLoaderThatBeganUnderOtherControllersWritesNothing() {
    RawClient current = loaderBornAt(Token.NONE);
    RawClient late = loaderBornAt(new Token(7));

    committed(current.put("k", "v"));

    assertThat(await(late.put("other", "v")))
        .isInstanceOfSatisfying(
            Reply.Refused.class, no -> assertThat(no.cause()).isEqualTo(Loading.SUPERSEDED));
  }

  @Test
  void aUserWithPrefixesMaySetAnImportsMarkButStoreNothingInIt() {
    a.owner().openness = Openness.OPEN;
    client.restrictTo("mine/");
    String mark = ImportMarks.of(7).toUtf8();

    committed(client.put(mark, ""));

    assertThat(refusalOf(client.put(mark, "v"))).isEqualTo(Refusal.FORBIDDEN);
    assertThat(refusalOf(client.put(mark + "x", ""))).isEqualTo(Refusal.FORBIDDEN);
    assertThat(refusalOf(client.put("imported", ""))).isEqualTo(Refusal.FORBIDDEN);
  }

  @Test
  void nobodyIsAnsweredAboutTheControllersCharter() {
    a.owner().openness = Openness.OPEN;
    String copy = CharterKeys.ALL.getFirst().toUtf8();
    await(client.get("absent")); // The server then learns which keys there are.
    world.runFor(Duration.ofSeconds(5));

    assertThat(await(client.get(copy))).startsWith("FORBIDDEN");
  }

  private RawClient loaderBornAt(Token birth) {
    return new RawClient(world.process(Loading.clientName(birth), Role.CLIENT), "a", a.clock());
  }

  private Refusal refusalOf(CompletableFuture<CacheMessage> reply) {
    return ((Reply.Refused) await(reply)).why();
  }
}
