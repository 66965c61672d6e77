package dev.rangefence.cli.data;

import dev.rangefence.cli.data.LineReader.Entry;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * The input of an import.
 *
 * @param partial whether it may be empty, or an export that lacks lines
 */
record ImportFile(String name, Opener opener, boolean partial) {
  static final String NOTHING_WRITTEN = "Nothing was written";

  /** Opens the input from its start. */
  interface Opener {
    InputStream open() throws IOException;
  }

  /** Returns the number of entries. */
  long read(Consumer<Entry> taker, String stateIfWrong) throws IOException {
    try (InputStream in = opener.open()) {
      LineReader lines = new LineReader(name, in, partial);
      long count = 0;
      for (Entry entry = lines.next(); entry != null; entry = lines.next()) {
        taker.accept(entry);
        count++;
      }
      return count;
    } catch (IllegalArgumentException e) {
      String remedy = e instanceof LineReader.Partial ? ". If that was meant, add --partial" : "";
      throw new IllegalArgumentException(e.getMessage() + ". " + stateIfWrong + remedy, e);
    }
  }

  /** Of its bytes, which is far quicker than to parse them. */
  String hash() throws IOException {
    try (InputStream in = new BufferedInputStream(opener.open(), 1 << 18)) {
      return DigestUtils.sha256Hex(in);
    }
  }

  /** A run that stops then leaves no value that the file replaces, for the next one to keep. */
  Predicate<Entry> lastLines(long entries, Path scratch, String stateIfWrong) throws IOException {
    return new LastLines(entries, scratch, taker -> read(taker, stateIfWrong))::isLast;
  }

  String changed() {
    return name + " changed while it was being imported";
  }
}
