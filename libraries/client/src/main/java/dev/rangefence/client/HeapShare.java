package dev.rangefence.client;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What copies may take of the heap by default: an eighth, and 1 GiB at most. Each client starts
 * with a part of its own, and all clients of the process share the rest, as slabs.
 */
final class HeapShare implements SlabSource {
  private static final long BYTES = Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8);

  static final long FIRST_BYTES = Math.min(ClientBuilder.DEFAULT_COPY_MEMORY_BYTES, BYTES);
  static final SlabSource OF_PROCESS = new HeapShare();

  private int given;

  /** Made aside, since clearing so much memory would hold up a loop. */
  private @Nullable CompletableFuture<byte @Nullable []> next;

  private HeapShare() {}

  @Override
  public int maxSlabs() {
    return (int) ((BYTES - FIRST_BYTES) / Slabs.MAX_BYTES);
  }

  @Override
  public synchronized byte @Nullable [] poll() {
    if (given == maxSlabs()) {
      return null;
    }
    if (next == null) {
      // After a null, or a heap that had no room, none is asked for again.
      next = CompletableFuture.supplyAsync(HeapShare::newSlab).exceptionally(full -> null);
    }
    byte[] slab = next.getNow(null);
    if (slab != null) {
      next = null;
      given++;
    }
    return slab;
  }

  /** The serial and parallel collectors would move every slab with all threads stopped. */
  private static byte @Nullable [] newSlab() {
    boolean staysPut =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .anyMatch(collector -> collector.getName().matches("(G1|ZGC|Shenandoah) .*"));
    return staysPut ? new byte[Slabs.MAX_BYTES] : null;
  }

  @Override
  public synchronized void forget(int slabs) {
    given -= slabs;
  }
}
