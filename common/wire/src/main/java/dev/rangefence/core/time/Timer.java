package dev.rangefence.core.time;

/** A task that is waiting for its time. */
@FunctionalInterface
public interface Timer {
  /** Stands for no task. */
  Timer NONE = () -> {};

  /** Called on the task's loop, this makes sure that the task does not run again. */
  void cancel();
}
