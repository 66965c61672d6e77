package dev.rangefence.placement;

import dev.rangefence.store.directory.Order;
import org.jspecify.annotations.Nullable;

/** One thing that a planner wants done now. */
sealed interface Step {
  record Decide(Decision decision) implements Step {}

  /**
   * An order for a group's leader, and what to decide once it has been carried out. Nothing else is
   * planned for the group meanwhile, so that decision cannot be out of date.
   */
  record Send(int group, Order order, @Nullable Decision then) implements Step {
    Send(int group, Order order) {
      this(group, order, null);
    }
  }
}
