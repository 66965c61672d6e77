package dev.rangefence.client;

/** Whoever decides how many loops a client has, and ends them. */
interface LoopOwner {
  /** The application, which has named the loops and ends them itself. */
  LoopOwner APPLICATION = new LoopOwner() {};

  /** May change the lanes. Called on the first lane's loop, at each of its ticks. */
  default void review(RoutingClient first, Lanes lanes) {}

  /** Called on the closing thread, once the loops have been told to close their links. */
  default void close() {}
}
