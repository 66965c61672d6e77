package dev.rangefence.client;

import java.lang.System.Logger;
import org.jspecify.annotations.Nullable;

/** Ends an {@link InPlaceRead}, whose faults must not break the link that other reads share. */
final class InPlaceReads {
  private static final Logger LOG = System.getLogger(InPlaceReads.class.getName());

  private InPlaceReads() {}

  static void end(InPlaceRead read, @Nullable Throwable failure) {
    try {
      read.ended(failure);
    } catch (Throwable thrown) {
      LOG.log(Logger.Level.WARNING, "an InPlaceRead threw at its end", thrown);
    }
  }
}
