package dev.rangefence.client;

import dev.rangefence.core.Key;

/**
 * What one round of a query needs for one of its keys or pages.
 *
 * @param refusals how often servers have turned it away
 */
record Want(Query<?> query, int slot, int round, int refusals) {
  boolean needed() {
    return query.needs(slot) && query.round() == round;
  }

  /** To be used only while it is {@link #needed}. */
  Key key() {
    return query.set().key(slot);
  }

  Want refusedOnceMore() {
    return new Want(query, slot, round, refusals + 1);
  }
}
