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
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.interfaces.ECKey;
import java.security.interfaces.EdECKey;
import org.jspecify.annotations.Nullable;

/** The inside of a {@link Security}: TLS contexts, and the accounts or the login. */
public final class Tls extends Security {
  public static final Tls OFF = new Tls(null, null, null, Accounts.NONE, new UsersFence());

  private volatile @Nullable TlsContexts dialing;
  private volatile @Nullable TlsContexts accepting;

  /** Whether its own key needs the JDK's TLS, and the authority does not tell others so. */
  private volatile boolean hasRareKey;

  private volatile boolean metRareKey;
  private final @Nullable Login login;
  private final Accounts accounts;
  private final UsersFence fence;

  private Tls(
      @Nullable TlsContexts dialing,
      @Nullable TlsContexts accepting,
      @Nullable Login login,
      Accounts accounts,
      UsersFence fence) {
    this.fence = fence;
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
    return forNode(authority, certificate, key, accounts, new UsersFence());
  }

  /** The same for accounts that tell {@code fence} which list they enforce. */
  public static Tls forNode(
      Path authority, Path certificate, Path key, Accounts accounts, UsersFence fence) {
    boolean rareAuthority = needsJdk(authority);
    boolean onlyJdk = needsJdk(certificate) || rareAuthority;
    SslContextBuilder dialer = dialer(authority);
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
    Tls node =
        new Tls(
            new TlsContexts(dialer, onlyJdk),
            new TlsContexts(server, onlyJdk),
            null,
            accounts,
            fence);
    node.hasRareKey = onlyJdk && !rareAuthority;
    return node;
  }

  /**
   * Has new links use these files. Open links go on as they are.
   *
   * @throws IllegalArgumentException and changes nothing, unless the files work together
   */
  public void renew(Path authority, Path certificate, Path key) {
    Tls renewed = forNode(authority, certificate, key, accounts);
    shakeHands(requireNonNull(renewed.dialing()), requireNonNull(renewed.accepting()));
    hasRareKey = renewed.hasRareKey;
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
    boolean onlyJdk = needsJdk(authority);
    return new Tls(
        new TlsContexts(dialer(authority), onlyJdk), null, login, Accounts.NONE, new UsersFence());
  }

  @Override
  public boolean enabled() {
    return dialing != null;
  }

  /** What a node accepts TLS with, or null if it does not. */
  public @Nullable SslContext accepting() {
    return accepting(Preamble.Encryption.TLS);
  }

  @Nullable SslContext accepting(Preamble.Encryption asked) {
    return pick(accepting, asked == Preamble.Encryption.TLS_WITH_RARE_KEY);
  }

  private static @Nullable SslContext pick(@Nullable TlsContexts contexts, boolean forAnyKey) {
    return contexts == null ? null : forAnyKey ? contexts.forAnyKey() : contexts.usual();
  }

  Preamble.Encryption encryption() {
    if (hasRareKey) {
      return Preamble.Encryption.TLS_WITH_RARE_KEY;
    }
    return enabled() ? Preamble.Encryption.TLS : Preamble.Encryption.NONE;
  }

  /** Has later links take any key, and says whether they would fare better than one with this. */
  boolean noteRareKey(SslContext failed) {
    metRareKey = true;
    return !failed.equals(dialing());
  }

  public Accounts accounts() {
    return accounts;
  }

  public UsersFence fence() {
    return fence;
  }

  @Nullable SslContext dialing() {
    return pick(dialing, metRareKey);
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

  private static SslContextBuilder trust(SslContextBuilder builder, Path authority) {
    return builder.trustManager(Pem.open(authority));
  }

  /** See {@link TlsContexts}. */
  private static boolean needsJdk(Path certificate) {
    PublicKey key = Pem.certificate(certificate).getPublicKey();
    return key instanceof EdECKey
        || (key instanceof ECKey curve && curve.getParams().getOrder().bitLength() > 384);
  }
}
