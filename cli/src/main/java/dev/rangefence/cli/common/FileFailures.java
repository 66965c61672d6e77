package dev.rangefence.cli.common;

import java.io.IOException;
import java.nio.file.FileSystemException;

/** The JDK names a file that it cannot open, but not one that it cannot write. */
public final class FileFailures {
  private FileFailures() {}

  public static IOException naming(Object place, IOException failure) {
    return failure instanceof FileSystemException
        ? failure
        : new IOException(place + ": " + failure.getMessage(), failure);
  }
}
