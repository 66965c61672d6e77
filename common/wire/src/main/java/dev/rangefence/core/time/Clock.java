package dev.rangefence.core.time;

/** A machine's two clocks. Any thread may read them. */
public interface Clock {
  /** Monotonic time from an arbitrary origin. Compare by subtracting, since it may wrap. */
  long nanos();

  /** Time since 1970. It may step either way, but it runs on while the machine is suspended. */
  long wallMillis();

  /** The processor time that the calling thread has used, or 0 where that is not kept. */
  default long threadCpuNanos() {
    return 0;
  }

  /** Those of the calling thread, or none where they are not kept. */
  default CoreWaits threadCoreWaits() {
    return CoreWaits.NONE;
  }
}
