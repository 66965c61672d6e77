/** A write from its start to its outcome, and the order among a client's writes (C10). */
@NullMarked
package dev.rangefence.client.writes;

import org.jspecify.annotations.NullMarked;
