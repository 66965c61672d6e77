package dev.rangefence.cache.keys.writes;

import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Transaction;
import org.jspecify.annotations.Nullable;

/** Sees to it that storage gets no value that some node or reader could not expand. */
public final class StorableWrites {
  private StorableWrites() {}

  /**
   * The write in a form that a cluster of this version may store (I10), or null if it is damaged.
   */
  public static Request.@Nullable Write of(Request.Write write, ClusterVersion cluster) {
    if (!write.transaction().hasCompressedValue()) {
      return write;
    }
    try {
      Transaction plain = write.transaction().withValues(Compression::expand);
      return cluster.isAtLeast(ClusterVersion.V0_4)
          ? write
          : new Request.Write(
              write.mapEpoch(), plain, write.deadline(), write.lastTry(), write.presence());
    } catch (MalformedException _) {
      return null;
    }
  }
}
