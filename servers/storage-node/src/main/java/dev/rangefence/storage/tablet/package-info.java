/** A group's replicated state: tablets, their guards and their records. */
@NullMarked
package dev.rangefence.storage.tablet;

import org.jspecify.annotations.NullMarked;
