package dev.rangefence.net.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.net.internal.Echoes.Echo;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Queue;
import java.util.Random;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One end has taken its records over. The other is Netty's handler as it comes. */
class TlsRecordsTest {
  private final EmbeddedChannel own = new EmbeddedChannel();
  private final EmbeddedChannel peer = new EmbeddedChannel();
  private final FrameWriter writer = new FrameWriter(own);
  private final Random random = new Random(1);

  private void connect(SslProvider peersProvider) throws Exception {
    X509Bundle keys =
        new CertificateBuilder()
            .subject("CN=node")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    SslContext server =
        SslContextBuilder.forServer(keys.getKeyPair().getPrivate(), keys.getCertificate()).build();
    SslContext client =
        SslContextBuilder.forClient()
            .sslProvider(peersProvider)
            .trustManager(keys.getCertificate())
            .endpointIdentificationAlgorithm(null)
            .build();
    own.pipeline().addLast(Tls.newHandler(server, own));
    peer.pipeline().addLast(client.newHandler(peer.alloc()));
    while (!peer.outboundMessages().isEmpty()) {
      deliver(peer, own);
      deliver(own, peer);
    }
    TlsRecords.takeOver(own, writer);
    assertThat(own.pipeline().get(TlsRecords.class)).isNotNull();
  }

  @AfterEach
  void releaseBuffers() {
    own.finishAndReleaseAll();
    peer.finishAndReleaseAll();
  }

  private static byte[] drain(Queue<Object> messages) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    while (messages.poll() instanceof ByteBuf next) {
      all.writeBytes(ByteBufUtil.getBytes(next));
      next.release();
    }
    return all.toByteArray();
  }

  /** In pieces that end anywhere in a record. */
  private void deliver(EmbeddedChannel from, EmbeddedChannel to) {
    byte[] bytes = drain(from.outboundMessages());
    for (int at = 0; at < bytes.length && to.isOpen(); ) {
      int length = Math.min(bytes.length - at, 1 + random.nextInt(1 << random.nextInt(18)));
      to.writeInbound(to.alloc().directBuffer(length).writeBytes(bytes, at, length));
      at += length;
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"JDK", "OPENSSL"})
  void bytesArriveAsSentHoweverTheSocketCutsThem(SslProvider peersProvider) throws Exception {
    connect(peersProvider);
    for (int round = 0; round < 200; round++) {
      byte[] body = new byte[1 + random.nextInt(1 << random.nextInt(22))];
      random.nextBytes(body);
      assertEachEndHears(body);
    }
  }

  private void assertEachEndHears(byte[] body) {
    peer.writeOutbound(Unpooled.wrappedBuffer(body));
    deliver(peer, own);
    assertThat(Arrays.mismatch(drain(own.inboundMessages()), body)).isEqualTo(-1);

    Echo echo = new Echo("", Bytes.wrap(body));
    writer.append(1, Echoes.ECHO.codec(), echo, Integer.MAX_VALUE);
    writer.flush();
    deliver(own, peer);
    ByteBuf frame = Unpooled.wrappedBuffer(drain(peer.inboundMessages()));
    assertThat(Echoes.ECHO.codec().decode(frame.skipBytes(FrameReader.HEADER_BYTES)))
        .isEqualTo(echo);
  }

  @Test
  void thePeerMayChangeItsKeys() throws Exception {
    connect(SslProvider.JDK);
    for (int round = 0; round < 3; round++) {
      // In TLS 1.3 this is how the JDK is told to update its keys, and to ask the same of its peer.
      peer.pipeline().get(SslHandler.class).engine().beginHandshake();
      assertEachEndHears(new byte[50_000]);
    }
  }

  @Test
  void aLinkThatHasPausedItsReadsAsksForNoMore() throws Exception {
    connect(SslProvider.OPENSSL);
    int[] asked = {0};
    own.pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void read(ChannelHandlerContext context) {
                asked[0]++;
              }
            });
    own.config().setAutoRead(false);
    peer.writeOutbound(Unpooled.wrappedBuffer(new byte[100_000]));
    deliver(peer, own);

    assertThat(drain(own.inboundMessages())).hasSize(100_000);
    assertThat(asked[0]).isZero();
  }

  @Test
  void aChangedRecordIsNeverPassedOn() throws Exception {
    connect(SslProvider.OPENSSL);
    peer.writeOutbound(Unpooled.wrappedBuffer(new byte[100]));
    byte[] record = drain(peer.outboundMessages());
    record[50]++;

    assertThatThrownBy(() -> own.writeInbound(own.alloc().directBuffer().writeBytes(record)))
        .isInstanceOf(SSLException.class);
    assertThat(own.inboundMessages()).isEmpty();
  }

  @Test
  void whatComesBeforeThePeersCloseIsPassedOn() throws Exception {
    connect(SslProvider.OPENSSL);
    peer.writeOutbound(Unpooled.wrappedBuffer(new byte[100]));
    peer.close();
    own.writeInbound(own.alloc().directBuffer().writeBytes(drain(peer.outboundMessages())));

    assertThat(drain(own.inboundMessages())).hasSize(100);
    assertThat(own.isOpen()).isFalse();
  }
}
