package dev.rangefence.postgres.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketOption;
import java.net.SocketTimeoutException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A socket that closes itself once a read or a write has made no progress for its timeout.
 *
 * <p>A plain socket times only reads. A write that does not fit the kernel's buffer blocks until
 * TCP gives up, which takes a quarter of an hour. Closing the TLS socket on top is no way out: that
 * waits for the blocked write, and after a read has timed out it waits as long again.
 *
 * <p>What was sent may still arrive and commit, so the caller must take the outcome as unknown.
 */
final class TimedSocket extends Socket {
  /** Each piece gets the whole timeout, so that a slow link is not taken for a silent one. */
  private static final int PIECE_BYTES = 256 << 10;

  /** By name, since an application on the module path need not have resolved {@code jdk.net}. */
  private static final Map<String, Integer> KEEPALIVE =
      Map.of("TCP_KEEPIDLE", 10, "TCP_KEEPINTERVAL", 5, "TCP_KEEPCOUNT", 3);

  /** A migration has no timeout, and the kernel's default takes two hours to notice a dead host. */
  @Override
  @SuppressWarnings("unchecked") // All three take integers.
  public void setKeepAlive(boolean on) throws SocketException {
    super.setKeepAlive(on);
    for (SocketOption<?> option : supportedOptions()) {
      Integer value = KEEPALIVE.get(option.name());
      if (value != null) {
        try {
          setOption((SocketOption<Integer>) option, value);
        } catch (IOException e) {
          throw new SocketException(e);
        }
      }
    }
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return new FilterInputStream(super.getInputStream()) {
      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        try {
          return in.read(bytes, offset, length);
        } catch (SocketTimeoutException e) {
          giveUp();
          throw e;
        }
      }
    };
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    return new FilterOutputStream(super.getOutputStream()) {
      @Override
      public void write(int one) throws IOException {
        write(new byte[] {(byte) one}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; done += PIECE_BYTES) {
          CompletableFuture<Void> written = giveUpUnlessCompleted();
          try {
            out.write(bytes, offset + done, Math.min(PIECE_BYTES, length - done));
          } finally {
            written.complete(null);
          }
        }
      }
    };
  }

  private CompletableFuture<Void> giveUpUnlessCompleted() throws IOException {
    CompletableFuture<Void> progress = new CompletableFuture<>();
    int timeoutMillis = getSoTimeout();
    if (timeoutMillis > 0) {
      progress
          .orTimeout(timeoutMillis, MILLISECONDS)
          .exceptionally(_ -> {
            giveUp();
            return null;
          });
    }
    return progress;
  }

  private void giveUp() {
    try {
      close();
    } catch (IOException alreadyBroken) {
      // Closing it was all that was wanted.
    }
  }
}
