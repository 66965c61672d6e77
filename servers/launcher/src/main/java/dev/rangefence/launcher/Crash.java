package dev.rangefence.launcher;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/**
 * Ends a server that could not close its parts. {@link Runtime#halt} would run the native
 * libraries' destructors. RocksDB's waits for its flush threads, which may be calling into a JVM
 * that has stopped, so the process would stay for good with its sockets open.
 */
public final class Crash {
  private Crash() {}

  /** Never returns. */
  public static Error with(int exitCode) {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("_exit"), FunctionDescriptor.ofVoid(JAVA_INT))
          .invokeExact(exitCode);
    } catch (Throwable e) {
      Failures.report(e);
      Runtime.getRuntime().halt(exitCode);
    }
    throw new AssertionError("the process has ended");
  }
}
