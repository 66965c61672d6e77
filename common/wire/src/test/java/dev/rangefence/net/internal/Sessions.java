package dev.rangefence.net.internal;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Both ends of a TLS session whose handshake is over. */
record Sessions(SSLEngine dialing, SSLEngine accepting) {
  /** The ways in which a link can encrypt. */
  enum Kind {
    NATIVE,
    BORING_ENGINE,
    JDK_ENGINE;

    Cipher cipher(SSLEngine engine) {
      return this == NATIVE
          ? new NativeCipher((ReferenceCountedOpenSslEngine) engine)
          : new EngineCipher(engine);
    }

    private SSLEngine engine(SslContextBuilder builder) throws SSLException {
      return builder
          .sslProvider(this == JDK_ENGINE ? SslProvider.JDK : SslProvider.OPENSSL)
          .protocols("TLSv1.3")
          .build()
          .newHandler(ByteBufAllocator.DEFAULT)
          .engine();
    }
  }

  static Sessions between(Kind dialer, Kind server) throws Exception {
    X509Bundle own =
        new CertificateBuilder()
            .subject("CN=test")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    SSLEngine dialing =
        dialer.engine(
            SslContextBuilder.forClient()
                .trustManager(own.getCertificate())
                .endpointIdentificationAlgorithm(null));
    SSLEngine accepting =
        server.engine(
            SslContextBuilder.forServer(own.getKeyPair().getPrivate(), own.getCertificate()));
    ByteBuffer out = ByteBuffer.allocate(1 << 16);
    ByteBuffer back = ByteBuffer.allocate(1 << 16);
    for (int flight = 0; flight < 20; flight++) {
      step(dialing, back, out);
      step(accepting, out, back);
    }
    return new Sessions(dialing, accepting);
  }

  private static void step(SSLEngine engine, ByteBuffer in, ByteBuffer out) throws SSLException {
    engine.unwrap(in.flip(), ByteBuffer.allocate(1 << 16));
    in.compact();
    for (Runnable task = engine.getDelegatedTask(); task != null; ) {
      task.run();
      task = engine.getDelegatedTask();
    }
    engine.wrap(ByteBuffer.allocate(0), out);
  }
}
