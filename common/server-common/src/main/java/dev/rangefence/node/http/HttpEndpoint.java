package dev.rangefence.node.http;

import static io.netty.handler.codec.http.HttpHeaderNames.AUTHORIZATION;
import static io.netty.handler.codec.http.HttpHeaderNames.CACHE_CONTROL;
import static io.netty.handler.codec.http.HttpHeaderNames.CONNECTION;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_SECURITY_POLICY;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderNames.WWW_AUTHENTICATE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Audit;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Right;
import dev.rangefence.net.Accounts;
import dev.rangefence.net.Login;
import dev.rangefence.net.Loops;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.Sockets;
import dev.rangefence.net.internal.Tls;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves a few pages, one request a connection, on a thread that the data path never uses. A node
 * with certificates speaks HTTPS, and on loopback plain HTTP as well.
 */
public final class HttpEndpoint implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 256;
  private static final int CONNECTION_SECONDS = 15;

  /** Who may see a page, in a cluster that has users. */
  public enum Audience {
    ANYONE,
    /** The user must have the right to monitor or to read. */
    LOOPBACK_OR_LOGIN,
    /** The page may name keys, so the user must have the right to read them all. */
    LOGIN
  }

  private record Page(Audience audience, Supplier<CompletableFuture<Response>> content) {}

  private final Loops loops = new Loops("http", 1);
  private final Map<String, Page> pages = new ConcurrentHashMap<>();
  private final Security security;

  /** The oldest makes way, so that idle ones cannot keep a probe of health out. */
  private final SequencedSet<Channel> connections = new LinkedHashSet<>();

  public HttpEndpoint(Security security) {
    this.security = security;
  }

  public void serve(String path, Audience audience, Supplier<Response> content) {
    serveLater(path, audience, () -> completedFuture(content.get()));
  }

  public void serveLater(
      String path, Audience audience, Supplier<CompletableFuture<Response>> content) {
    pages.put(path, new Page(audience, content));
  }

  /** Returns the address with the port that it got. */
  public Address listen(Address address) {
    Channel listener =
        Sockets.listen(address, Tls.of(security).accepting() != null, loops, this::accept);
    return new Address(address.host(), ((InetSocketAddress) listener.localAddress()).getPort());
  }

  private void accept(SocketChannel channel) {
    connections.add(channel);
    var deadline =
        channel.eventLoop().schedule(() -> channel.close(), CONNECTION_SECONDS, TimeUnit.SECONDS);
    channel
        .closeFuture()
        .addListener(_ -> {
          connections.remove(channel);
          deadline.cancel(false);
        });
    if (connections.size() > MAX_CONNECTIONS) {
      connections.removeFirst().close();
    }
    boolean loopback = channel.parent().localAddress().getAddress().isLoopbackAddress();
    SslContext tls = Tls.of(security).accepting();
    if (tls != null) {
      channel
          .pipeline()
          .addLast(loopback ? new OptionalSslHandler(tls) : tls.newHandler(channel.alloc()));
    }
    channel.pipeline().addLast(new HttpServerCodec(), new Exchange(loopback));
  }

  private CompletableFuture<Response> answer(HttpRequest request, boolean loopback, String host) {
    if (request.decoderResult().isFailure()) {
      return completedFuture(Response.text(400, "not an HTTP request\n"));
    }
    String path = new QueryStringDecoder(request.uri()).rawPath();
    Page page = pages.get(path);
    if (page == null) {
      return completedFuture(Response.text(404, "try /health or /metrics\n"));
    } else if (!request.method().equals(HttpMethod.GET)
        && !request.method().equals(HttpMethod.HEAD)) {
      return completedFuture(Response.text(405, "these pages are read-only\n"));
    }
    boolean open =
        !security.enabled()
            || page.audience() == Audience.ANYONE
            || (page.audience() == Audience.LOOPBACK_OR_LOGIN && loopback);
    Login login = open ? null : loginIn(request.headers().get(AUTHORIZATION, ""));
    if (open || (login != null && maySee(login, page.audience()))) {
      return page.content().get();
    } else if (login != null) {
      String who = Tls.of(security).accounts().describe(login);
      Audit.denial(Audit.who(who, host, "HTTP"), "the page " + path);
    }
    String right = page.audience() == Audience.LOGIN ? "read every key" : "monitor";
    return completedFuture(
        Response.text(401, "log in as a user with the right to " + right + "\n"));
  }

  private boolean maySee(Login login, Audience audience) {
    Accounts accounts = Tls.of(security).accounts();
    Set<Right> rights = accounts.rightsOf(login);
    return audience == Audience.LOGIN
        ? rights.contains(Right.READ) && Peer.coversAll(accounts.keysOf(login))
        : rights.contains(Right.READ) || rights.contains(Right.MONITOR);
  }

  private static @Nullable Login loginIn(String authorization) {
    String[] words = authorization.split(" ", 2);
    if (words.length != 2 || !words[0].equalsIgnoreCase("Basic")) {
      return null;
    }
    try {
      String[] login = new String(Base64.getDecoder().decode(words[1]), UTF_8).split(":", 2);
      return login.length == 2 ? new Login(login[0], login[1]) : null;
    } catch (IllegalArgumentException notBase64) {
      return null;
    }
  }

  private static void send(Channel channel, Response response) {
    byte[] body = response.body().getBytes(UTF_8);
    FullHttpResponse reply =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            Unpooled.wrappedBuffer(body));
    reply
        .headers()
        .set(CONTENT_TYPE, response.contentType())
        .set(CONTENT_LENGTH, body.length)
        .set(CONNECTION, HttpHeaderValues.CLOSE)
        .set(CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set(CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:; frame-ancestors 'none'")
        .set("x-content-type-options", "nosniff");
    if (reply.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      reply.headers().set(WWW_AUTHENTICATE, "Basic realm=\"rangefence\"");
    }
    channel.writeAndFlush(reply).addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void close() {
    loops.close();
  }

  /** Answers a connection's first request. */
  private final class Exchange extends SimpleChannelInboundHandler<HttpRequest> {
    private final boolean loopback;
    private boolean asked;

    Exchange(boolean loopback) {
      this.loopback = loopback;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
      if (!asked) {
        asked = true;
        answer(request, loopback, Sockets.remoteHost(context.channel()))
            .exceptionally(failure -> Response.text(503, failure.getMessage() + "\n"))
            .thenAccept(response -> send(context.channel(), response));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
