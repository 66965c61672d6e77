package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.copies.Board;
import dev.rangefence.client.copies.Board.Sublease;
import dev.rangefence.client.copies.Sublessor;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimWorld;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a client with a board publishes, and when (U1). */
class SublessorTest {
  private static final Key KEY = Key.of("acl");
  private static final int ALL_ENDED = 0;
  private static final int RECALLED = 1;
  private static final int EXTENDED = 2;

  private record Notice(int kind, long subject) {}

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;
  private final RangefenceClient client = cluster.client(builder -> builder.copies(Copies.BOTH));
  private final Sublessor.Holder holder = (Sublessor.Holder) client;
  private final List<Notice> notices = new ArrayList<>();
  private final Board board = new Board(this::take);
  private final Sublessor sublessor =
      new Sublessor(board, List.of(holder), cluster.app.loop().clock());
  private Runnable onNotice = () -> {};
  private Versioned answer;

  private void take(int offset, byte[] bytes) {
    if (bytes.length == Board.NOTICE_BYTES) {
      ByteBuffer notice = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
      assertThat(offset).isEqualTo(notice.getLong(0) % Board.NOTICES * Board.NOTICE_BYTES);
      notices.add(new Notice(notice.getInt(32), notice.getLong(8)));
      onNotice.run();
    }
  }

  @BeforeEach
  void lease() {
    cluster.set(KEY, "granted");
    answer = lease(KEY);
  }

  private Versioned lease(Key key) {
    world.await(client.getAsync(key));
    return world.await(client.getAsync(key));
  }

  private void recall(Key key) {
    cluster.recall(key);
    world.runFor(ofMillis(10));
  }

  @Test
  void onlyAnAnswerThatEqualsALeasedCopyIsSublet() {
    assertThat(sublessor.ofKey(KEY, answer, 0)).isNotNull();
    assertThat(sublessor.ofKey(KEY, new Versioned(answer.value(), new Version(9)), 0)).isNull();
    assertThat(sublessor.ofKey(KEY, new Versioned(Bytes.EMPTY, answer.version()), 0)).isNull();
    assertThat(sublessor.ofKey(KEY, Versioned.ABSENT, 0)).isNull();
    recall(KEY);
    assertThat(sublessor.ofKey(KEY, answer, 0)).isNull();
  }

  @Test
  void aRecallIsPublishedAfterTheLeaseHasEndedAndBeforeItIsAcknowledged() {
    Sublease sublease = sublessor.ofKey(KEY, answer, 0);
    List<Object> meanwhile = new ArrayList<>();
    onNotice = () -> meanwhile.add(sublessor.ofKey(KEY, answer, 0));
    cluster.recall(KEY);
    while (cluster.heard(Request.Recalled.class).findAny().isEmpty()) {
      world.runFor(ofMillis(1));
    }

    assertThat(notices).containsExactly(new Notice(RECALLED, sublease.ticket()));
    assertThat(meanwhile).containsOnlyNulls();
    assertThat(sublessor.ofKey(KEY, lease(KEY), 0).ticket()).isNotEqualTo(sublease.ticket());
  }

  @Test
  void aRecallIsPublishedThoughTheCopyHasLeftTheTable() {
    Sublease sublease = sublessor.ofKey(KEY, answer, 0);
    holder.copies().dropAll();
    recall(KEY);
    assertThat(notices).containsExactly(new Notice(RECALLED, sublease.ticket()));
  }

  @Test
  void theBoardShowsNothingOfAKeyThatWasNotSublet() {
    recall(KEY);
    world.runFor(ofSeconds(2));
    assertThat(notices).isEmpty();
  }

  @Test
  void readsElsewhereKeepTheTermAliveAndEachExtensionIsPublished() {
    Sublease sublease = sublessor.ofKey(KEY, answer, 1000);
    world.runFor(ofSeconds(3));
    assertThat(sublessor.ofKey(KEY, answer, 0)).isNotNull();
    assertThat(notices).hasSizeGreaterThan(5).containsOnly(new Notice(EXTENDED, sublease.term()));
  }

  @Test
  void aClientThatClosesEndsAllBeforeItSaysFarewell() {
    assertThat(sublessor.ofKey(KEY, answer, 0)).isNotNull();
    cluster.app.loop().execute(client::close);
    while (cluster.heard(Request.Farewell.class).findAny().isEmpty()) {
      world.runFor(ofMillis(1));
    }
    assertThat(notices).containsExactly(new Notice(ALL_ENDED, 0));
  }
}
