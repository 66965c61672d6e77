package dev.rangefence.bench.load;

import java.util.List;

/**
 * One client, called from the threads that {@link #drive} chooses. It settles every query and write
 * exactly once, at once or later and from any thread.
 */
public interface LoadClient extends AutoCloseable {
  void read(Query query);

  void write(Write write);

  /** Writes keys of one tag. The peers need not make that atomic, which favours them. */
  default void writeTogether(List<Write> writes) {
    writes.forEach(this::write);
  }

  /** Ends a batch of calls that were due together. A blocking client does its round trip here. */
  default void flush() {}

  /** Takes the pacer's turns until it is done, on whichever thread suits this client best. */
  default void drive(Pacer pacer) {
    Thread.ofPlatform().daemon().name("client").start(() -> PreciseSleep.drive(pacer));
  }

  @Override
  void close();
}
