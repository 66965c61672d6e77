package dev.rangefence.bench.driver;

import dev.rangefence.client.Copies;
import org.jspecify.annotations.Nullable;

/**
 * How the application in a generator process uses its client library.
 *
 * @param callers the threads that call each client, if they are {@link Caller#PLAIN} or {@link
 *     Caller#BLOCKING}
 * @param peerLoops the I/O threads of each client of a peer, or 0 for its blocking library
 * @param copyBytes the room for copies in each client, or null for the library's default
 * @param heapBytes of the process
 * @param compression whether Rangefence's client compresses the values that it writes
 */
public record Application(
    Caller caller,
    int callers,
    int peerLoops,
    Copies copies,
    @Nullable Long copyBytes,
    long heapBytes,
    boolean compression) {
  /** How it calls the Java client, or a peer's. */
  public enum Caller {
    /** {@code getAllAsync} on the client's own loop, as a Netty application would. */
    ON_LOOP,
    /** {@code getAllAsync} from threads of the application, on a client with its own threads. */
    PLAIN,
    /** {@code getAll}, one query at a time on each thread of a pool. */
    BLOCKING,
    /** The same with one thread for each client, behind which its queries queue. */
    SERIAL,
    /** One {@code getAll} for all the queries that are due, as the peers' threads pipeline them. */
    BATCHED,
    /** {@code getAll}, each query on a virtual thread of its own. */
    VIRTUAL
  }

  /** For a library that has no default of its own, and so gets what Rangefence's can grow to. */
  long room() {
    return copyBytes == null ? heapBytes / 4 : copyBytes;
  }
}
