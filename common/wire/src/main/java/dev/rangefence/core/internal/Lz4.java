package dev.rangefence.core.internal;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** The library, in a class of its own so that nobody waits for it who has no use for it. */
final class Lz4 {
  private static final System.Logger LOG = System.getLogger(Lz4.class.getName());
  private static final LZ4Factory FACTORY = load();
  static final LZ4Compressor COMPRESSOR = FACTORY.fastCompressor();
  static final LZ4SafeDecompressor EXPANDER = FACTORY.safeDecompressor();

  private Lz4() {}

  /** The library's own choice would fall back on {@code Unsafe}, of which newer JVMs warn. */
  private static LZ4Factory load() {
    try {
      return LZ4Factory.nativeInstance();
    } catch (AssertionError | LinkageError | UnsupportedOperationException noNativeCode) {
      LOG.log(Level.INFO, "LZ4 runs in Java, which is about four times slower: " + noNativeCode);
      return LZ4Factory.safeInstance();
    } finally {
      deleteUnpackedFile();
    }
  }

  /**
   * The library unpacks its native code to a temporary file, and deletes that only at an orderly
   * exit. Linux needs the file no longer, and says which one is this process's.
   */
  private static void deleteUnpackedFile() {
    try (Stream<String> mappings = Files.lines(Path.of("/proc/self/maps"))) {
      mappings
          .filter(line -> line.contains("/liblz4-java-") && line.matches(".*-java-\\d+\\.so"))
          .map(line -> new File(line.substring(line.indexOf('/'))))
          .findFirst()
          .ifPresent(File::delete);
    } catch (IOException | UncheckedIOException notLinux) {
      LOG.log(Level.DEBUG, "LZ4's file stays", notLinux);
    }
  }
}
