package dev.rangefence.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CompressingTest {
  private static final Key KEY = Key.of("policy");
  private static final Bytes VALUE = Bytes.utf8("allow read; ".repeat(2000));

  private final FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @EnumSource(Copies.class)
  void aValueTravelsAndIsCopiedCompressed(Copies kinds) {
    RangefenceClient client = cluster.client(builder -> builder.compression(true).copies(kinds));
    cluster.world.await(client.putAsync(KEY, VALUE));

    for (int read = 0; read < 10; read++) {
      assertThat(cluster.world.await(client.getAsync(KEY)).value()).isEqualTo(VALUE);
    }

    assertThat(client.stats().valueBytesReceived()).isLessThan(VALUE.length() / 10);
    assertThat(client.stats().copies()).isEqualTo(kinds == Copies.NONE ? 0 : 1);
    assertThat(client.stats().copyBytes()).isLessThan(VALUE.length() / 10);
  }

  @Test
  void nothingIsCompressedUnasked() {
    RangefenceClient client = cluster.client(builder -> builder);

    cluster.world.await(client.putAsync(KEY, VALUE));

    assertThat(Compression.stored(cluster.get(KEY).value())).isEqualTo(VALUE.toByteArray());
  }
}
