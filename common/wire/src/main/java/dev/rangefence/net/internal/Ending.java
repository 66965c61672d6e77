package dev.rangefence.net.internal;

import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.internal.Log;
import dev.rangefence.core.link.Closure;
import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.channels.NotYetConnectedException;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Turns whatever goes wrong on a connection into one closure, and closes its channel. */
final class Ending {
  static final Closure BY_PEER = Closure.lost("closed by the other end");

  private static final Logger LOG = Log.named(Ending.class.getName());
  private static final int MAX_REASON_CHARS = 500;

  /** Ready-made, for when nothing can be allocated. */
  private static final Closure TORN = Closure.lost("internal error: a message was lost");

  private final Channel channel;
  private final Consumer<Control> sayLast;
  private final Consumer<Closure> onEnd;
  private @Nullable Closure closure;

  /** Part of the stream may be lost, so nothing that follows may be delivered. */
  private boolean torn;

  private boolean told;

  /** Calls {@code onEnd} when the end is first known, and again only if it has thrown. */
  Ending(Channel channel, Consumer<Control> sayLast, Consumer<Closure> onEnd) {
    this.channel = channel;
    this.sayLast = sayLast;
    this.onEnd = onEnd;
  }

  boolean ended() {
    return torn || closure != null;
  }

  void end(Closure why) {
    if (closure == null) {
      closure = why;
    }
    finish();
  }

  /** Ends a link that has lost part of its stream. The first step allocates nothing. */
  void tear() {
    torn = true;
    end(TORN);
  }

  /** Ending takes memory, so it can fail too. Each later use of the link then tries again. */
  void finish() {
    Closure why = closure;
    if (why != null && !told) {
      told = true;
      boolean heard = false;
      try {
        onEnd.accept(why);
        heard = true;
      } finally {
        try {
          channel.close(); // This can come straight back here, and must then find nothing to do.
        } finally {
          told = heard;
        }
      }
    }
  }

  /** Ends the link, and tells the peer why. */
  void dismiss(Closure why) {
    if (closure == null) {
      String reason = why.reason().replaceAll("\\p{Cntrl}", "?");
      Closure said =
          new Closure(reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS)), why.kind());
      LOG.log(
          why.kind() == Closure.Kind.REJECTED ? Level.WARNING : Level.DEBUG,
          () -> "closing the link with " + channel.remoteAddress() + ": " + said.reason());
      closure = said; // First, since a write that fails comes straight back to fail.
      try {
        sayLast.accept(new Control.Goodbye(said));
      } finally {
        finish();
      }
    }
  }

  /** Ends the link because of {@code thrown}, or because the peer has. It never throws. */
  void fail(@Nullable Throwable thrown) {
    torn = true;
    try {
      try {
        endBecauseOf(thrown);
      } finally {
        tear();
      }
    } catch (Throwable again) {
      NettyLoop.report(again);
    }
    NettyLoop.reportIfFullHeap(thrown);
  }

  private void endBecauseOf(@Nullable Throwable thrown) {
    Throwable cause =
        thrown instanceof DecoderException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    if (cause == null) {
      end(BY_PEER);
    } else if (cause instanceof MalformedException) {
      dismiss(Closure.rejected("garbled input: " + cause.getMessage()));
    } else if (cause instanceof FrameBudget.Exhausted) {
      dismiss(Closure.lost(String.valueOf(cause.getMessage())));
    } else if (cause instanceof NotYetConnectedException) {
      end(Closure.lost("the connection failed")); // Epoll reports some failed connects as a read.
    } else if (cause instanceof IOException broken) {
      end(explain(broken));
    } else {
      LOG.log(Level.ERROR, "handling a message from " + channel.remoteAddress() + " failed", cause);
      dismiss(Closure.lost("internal error: " + cause.getClass().getSimpleName()));
    }
  }

  private Closure explain(IOException cause) {
    if (cause instanceof NotSslRecordException) {
      return Closure.rejected("the other end does not use TLS");
    } else if (cause instanceof SSLHandshakeException || TlsFailure.isRefusal(cause)) {
      String why = "TLS failed: " + TlsFailure.explain(cause);
      if (closure == null && channel.parent() != null) {
        LOG.log(Level.WARNING, "closing the link with " + channel.remoteAddress() + ": " + why);
      }
      return Closure.rejected(why);
    }
    return Closure.lost((cause instanceof SSLException ? "TLS failed: " : "") + cause.getMessage());
  }
}
