/** Copying a range's entries from its last owner, so that it arrives warm (L9). */
@NullMarked
package dev.rangefence.cache.handover;

import org.jspecify.annotations.NullMarked;
