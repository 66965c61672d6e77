package dev.rangefence.net.internal;

import static java.util.Objects.requireNonNull;

import dev.rangefence.net.Accounts;
import dev.rangefence.net.Login;
import dev.rangefence.net.Security;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.interfaces.ECKey;
import java.security.interfaces.EdECKey;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The inside of a {@link Security}: TLS contexts, and the accounts or the login. */
public final class Tls extends Security {
  private static final String TLS_VERSION = "TLSv1.3";
  public static final Tls OFF = new Tls(null, null, null, Accounts.NONE);

  private volatile @Nullable SslContext dialing;
  private volatile @Nullable SslContext accepting;
  private final @Nullable Login login;
  private final Accounts accounts;

  private Tls(
      @Nullable SslContext dialing,
      @Nullable SslContext accepting,
      @Nullable Login login,
      Accounts accounts) {
    this.dialing = dialing;
    this.accepting = accepting;
    this.login = login;
    this.accounts = accounts;
  }

  public static Tls of(Security security) {
    return (Tls) security;
  }

  /** A node, which shows its certificate both ways and lets in the clients of {@code accounts}. */
  public static Tls forNode(Path authority, Path certificate, Path key, Accounts accounts) {
    SslContextBuilder dialer = dialer(authority);
    if (needsJdk(certificate) && !needsJdk(authority)) {
      throw new IllegalArgumentException(
          certificate
              + " has an Ed25519 or P-521 key, which peers take only if the authority has such a"
              + " key too: use RSA, P-256 or P-384 under this authority");
    }
    SslContextBuilder server;
    try {
      // Netty reads keys other than PKCS #8 through Bouncy Castle, which every server has.
      dialer.keyManager(Pem.open(certificate), Pem.open(key));
      server = SslContextBuilder.forServer(Pem.open(certificate), Pem.open(key));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s must be a PEM certificate, and %s its PEM key with no passphrase: %s"
              .formatted(certificate, key, e.getMessage()),
          e);
    }
    trust(server, authority).clientAuth(ClientAuth.OPTIONAL);
    return new Tls(build(dialer), build(server), null, accounts);
  }

  /**
   * Has new links use these files. Open links go on as they are.
   *
   * @throws IllegalArgumentException and changes nothing, unless the files work together
   */
  public void renew(Path authority, Path certificate, Path key) {
    Tls renewed = forNode(authority, certificate, key, accounts);
    shakeHands(requireNonNull(renewed.dialing), requireNonNull(renewed.accepting));
    dialing = renewed.dialing;
    accepting = renewed.accepting;
  }

  /** In the middle of a copy each file can be sound, and yet the key not be the certificate's. */
  private static void shakeHands(SslContext dialer, SslContext server) {
    SslHandler client = dialer.newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel near = new EmbeddedChannel(client);
    EmbeddedChannel far = new EmbeddedChannel(server.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!near.outboundMessages().isEmpty() || !far.outboundMessages().isEmpty()) {
        EmbeddedChannel from = near.outboundMessages().isEmpty() ? far : near;
        ByteBuf bytes = from.readOutbound();
        (from.equals(near) ? far : near).writeInbound(bytes);
      }
    } catch (DecoderException e) {
      throw new IllegalArgumentException("the authority, certificate and key do not fit", e);
    } finally {
      near.close();
      far.close();
      near.releaseOutbound();
      far.releaseOutbound();
    }
    if (!client.handshakeFuture().isSuccess()) {
      throw new IllegalArgumentException("the authority, certificate and key do not fit");
    }
  }

  /** A client, which checks nodes against {@code authority} and then logs in. */
  public static Tls forClient(Path authority, Login login) {
    return new Tls(build(dialer(authority)), null, login, Accounts.NONE);
  }

  @Override
  public boolean enabled() {
    return dialing != null;
  }

  /** What a node accepts TLS with, or null if it does not. */
  public @Nullable SslContext accepting() {
    return accepting;
  }

  public Accounts accounts() {
    return accounts;
  }

  @Nullable SslContext dialing() {
    return dialing;
  }

  @Nullable Login login() {
    return login;
  }

  /**
   * Links write whole batches. Each is encrypted into one buffer, where Netty would by default take
   * a buffer, a promise and a pass through the pipeline for every 16 KiB.
   */
  static SslHandler newHandler(SslContext context, Channel channel) {
    SslHandler handler = context.newHandler(channel.alloc());
    handler.setWrapDataSize(0);
    return handler;
  }

  private static SslContextBuilder dialer(Path authority) {
    return trust(SslContextBuilder.forClient(), authority).endpointIdentificationAlgorithm(null);
  }

  /** The authority decides on the provider, since it is all that both ends know beforehand. */
  private static SslContextBuilder trust(SslContextBuilder builder, Path authority) {
    return builder
        .sslProvider(needsJdk(authority) ? SslProvider.JDK : null)
        .trustManager(Pem.open(authority));
  }

  /** BoringSSL takes no Ed25519 or P-521 key from a peer, and Netty cannot tell it to. */
  private static boolean needsJdk(Path certificate) {
    PublicKey key = Pem.certificate(certificate).getPublicKey();
    return key instanceof EdECKey
        || (key instanceof ECKey curve && curve.getParams().getOrder().bitLength() > 384);
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return builder.protocols(TLS_VERSION).build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("cannot set up TLS: " + e.getMessage(), e);
    }
  }
}
