package dev.rangefence.cli.data;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/** Reads input that may be gzip. The JDK's reader ends in silence at a bad member but the first. */
final class Gzip {
  private Gzip() {}

  /** Throws {@link ZipException}, now or later, unless gzip input is all whole members. */
  static InputStream unpackIfNeeded(InputStream raw) throws IOException {
    InputStream in = new BufferedInputStream(raw, 1 << 16);
    in.mark(Short.BYTES);
    boolean packed = (in.read() | in.read() << Byte.SIZE) == GZIPInputStream.GZIP_MAGIC;
    in.reset();
    if (!packed) {
      return in;
    }
    try {
      return new ProxyInputStream(
          GzipCompressorInputStream.builder()
              .setInputStream(in)
              .setDecompressConcatenated(true)
              .setOnMemberEnd(_ -> skipPadding(in))
              .get()) {
        @Override
        protected void handleIOException(IOException e) throws IOException {
          throw damaged(e);
        }
      };
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  /** Tapes and dd fill a file's last block with zeros. Nothing may follow them. */
  private static void skipPadding(InputStream in) throws IOException {
    in.mark(1);
    int next = in.read();
    if (next != 0) {
      in.reset();
      return;
    }
    while (next == 0) {
      next = in.read();
    }
    if (next > 0) {
      throw new IOException("zeros stand in the place of a member");
    }
  }

  private static IOException damaged(IOException cause) {
    return (IOException) new ZipException(cause.getMessage()).initCause(cause);
  }
}
