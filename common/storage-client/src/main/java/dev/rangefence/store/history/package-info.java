/**
 * The history of a database that others run, and may restart, fail over or restore (rules H1 to
 * H8). The leading controller rules which instance of it may be used, and each process has a {@link
 * dev.rangefence.store.history.Gate} that follows the ruling.
 */
@NullMarked
package dev.rangefence.store.history;

import org.jspecify.annotations.NullMarked;
