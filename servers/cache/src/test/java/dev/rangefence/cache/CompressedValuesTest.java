package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Transaction;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CompressedValuesTest extends Story {
  private static final String TEXT = "allow read; ".repeat(200);
  private static final Bytes COMPRESSED = Compression.compress(Bytes.utf8(TEXT));
  private static final Key KEY = Key.of("policy");

  @BeforeEach
  void theLinkOpens() {
    settle();
  }

  @Test
  void aValueStaysCompressedInStorageInMemoryAndThroughAHandOver() {
    committed(client.write(Transaction.of(KEY, COMPRESSED)));
    assertThat(await(client.get("policy"))).isEqualTo(TEXT);
    assertThat(Compression.isCompressed(storage.peek(KEY).value())).isTrue();
    assertThat(Compression.isCompressed(held(a))).isTrue();

    b.owner().dataPath().prefetch(Interval.ALL, a.identity(), () -> {});
    settle();
    move(a, b);

    assertThat(Compression.isCompressed(held(b))).isTrue();
    assertThat(await(clientOf(b).get("policy"))).isEqualTo(TEXT);
  }

  @Test
  void aHandOversBudgetCountsWhatValuesTakeInMemory() {
    for (int i = 0; i < 1000; i++) {
      committed(client.write(Transaction.of(Key.of("policy" + i), COMPRESSED)));
    }

    b.owner().dataPath().prefetch(Interval.ALL, a.identity(), () -> {});
    world.runFor(Duration.ofSeconds(1));

    assertThat(b.cache().shared().entries().count()).isEqualTo(1000);
  }

  @Test
  void aValueReachesItsReaderCompressed() {
    committed(client.write(Transaction.of(KEY, COMPRESSED)));

    assertThat(await(client.get("policy"))).isEqualTo(TEXT);
    assertThat(comesCompressed(client)).isTrue();
  }

  private boolean comesCompressed(RawClient reader) {
    AskBatch asks = new AskBatch(1);
    asks.add(KEY, 0, false);
    Reply.Answers reply =
        (Reply.Answers) await(reader.call(new Request.Read(epoch(), false, asks)));
    return Compression.isCompressed(reply.answers().value(0));
  }

  @Test
  void valuesStayCompressedInAClusterThatHasForgottenItsVersion() {
    a.owner().clusterVersion = ClusterVersion.V0_3;
    committed(client.write(Transaction.of(KEY, COMPRESSED)));

    assertThat(Compression.isCompressed(storage.peek(KEY).value())).isTrue();
  }

  @Test
  void aLinkedServerKeepsValuesExpanded() {
    Node linked = node("linked", new CacheSettings(64 << 20, 2, 0, 0, true));
    move(a, linked);
    RawClient writer = clientOf(linked);
    settle();
    committed(writer.write(Transaction.of(KEY, COMPRESSED)));

    assertThat(Compression.isCompressed(storage.peek(KEY).value())).isTrue();
    assertThat(Compression.stored(held(linked))).isEqualTo(Bytes.utf8(TEXT).toByteArray());
  }

  @Test
  void aDamagedValueIsRefusedBeforeItCommits() {
    committed(client.put("policy", "before"));
    byte[] form = Compression.stored(COMPRESSED).clone();
    form[Integer.BYTES] = 0; // The first match now lies before the value's start.
    Bytes damaged = Compression.restore(Compression.header(COMPRESSED), form);

    assertThat(await(client.write(Transaction.of(KEY, damaged))))
        .isEqualTo(new Reply.Refused(Refusal.DAMAGED, epoch()));
    assertThat(stored("policy")).isEqualTo("before");
    assertThat(await(client.get("policy"))).isEqualTo("before");
  }

  private static Bytes held(Node node) {
    return node.cache().shared().entries().find(KEY).copyValue();
  }
}
