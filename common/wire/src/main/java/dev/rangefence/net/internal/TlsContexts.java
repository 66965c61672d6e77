package dev.rangefence.net.internal;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One end's TLS from both providers. BoringSSL is faster, but takes no Ed25519 or P-521 key from a
 * peer, and Netty cannot tell it to. The JDK's takes any, and is set up only when it is needed.
 */
final class TlsContexts {
  private static final String TLS_VERSION = "TLSv1.3";

  private final SslContextBuilder builder;
  private final SslContext usual;
  private @Nullable SslContext jdk;

  TlsContexts(SslContextBuilder builder, boolean onlyJdk) {
    this.builder = builder.protocols(TLS_VERSION);
    this.usual = build(onlyJdk ? SslProvider.JDK : null);
    this.jdk = onlyJdk ? usual : null;
  }

  SslContext usual() {
    return usual;
  }

  synchronized SslContext forAnyKey() {
    if (jdk == null) {
      jdk = build(SslProvider.JDK);
    }
    return jdk;
  }

  private SslContext build(@Nullable SslProvider provider) {
    try {
      return builder.sslProvider(provider).build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("cannot set up TLS: " + e.getMessage(), e);
    }
  }
}
