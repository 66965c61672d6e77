package dev.rangefence.cli.data;

import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.load.Contents;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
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

  /** The same for two files only if they have the same entries. */
  record Summary(long entries, String hash) {
    @Override
    public String toString() {
      return "the %d lines with hash %s".formatted(entries, hash);
    }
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

  Summary summarize(Consumer<Entry> taker, String stateIfWrong) throws IOException {
    MessageDigest digest = DigestUtils.getSha256Digest();
    long entries =
        read(taker.andThen(it -> Contents.update(digest, it.key(), it.value())), stateIfWrong);
    return new Summary(entries, HexFormat.of().formatHex(digest.digest()));
  }

  /** A run that stops then leaves no value that the file replaces, for the next one to keep. */
  Predicate<Entry> lastLines(long entries, String stateIfWrong) throws IOException {
    LastLines last = new LastLines(entries);
    read(last::note, stateIfWrong);
    return last::isLast;
  }

  String changed() {
    return name + " changed while it was being imported";
  }
}
