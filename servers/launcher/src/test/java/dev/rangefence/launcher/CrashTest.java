package dev.rangefence.launcher;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class CrashTest {
  private static final int CODE = 7;

  /** Registers the C library's {@code abort} as a destructor, and crashes. */
  static void main() throws Throwable {
    Linker linker = Linker.nativeLinker();
    SymbolLookup library = linker.defaultLookup();
    linker
        .downcallHandle(
            library.findOrThrow("__cxa_atexit"),
            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS))
        .invoke(library.findOrThrow("abort"), MemorySegment.NULL, MemorySegment.NULL);
    throw Crash.with(CODE);
  }

  @Test
  void aCrashRunsNoNativeDestructor() throws IOException, InterruptedException {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--class-path=" + System.getProperty("java.class.path"),
                CrashTest.class.getName())
            .start();

    assertThat(child.waitFor()).isEqualTo(CODE);
  }
}
