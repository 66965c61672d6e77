package dev.rangefence.client.reads;

import dev.rangefence.client.InPlaceRead;
import java.lang.System.Logger;
import org.jspecify.annotations.Nullable;

/** Ends an {@link InPlaceRead}, whose faults must not break the link that other reads share. */
public final class InPlaceReads {
  private static final Logger LOG = System.getLogger(InPlaceReads.class.getName());

  private InPlaceReads() {}

  public static void end(InPlaceRead read, @Nullable Throwable failure) {
    try {
      read.ended(failure);
    } catch (Throwable thrown) {
      LOG.log(Logger.Level.WARNING, "an InPlaceRead threw at its end", thrown);
    }
  }
}
