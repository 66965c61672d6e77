/**
 * A relay in front of every node of a local cluster, which delays, holds and cuts links on command.
 */
@NullMarked
package dev.rangefence.faults;

import org.jspecify.annotations.NullMarked;
