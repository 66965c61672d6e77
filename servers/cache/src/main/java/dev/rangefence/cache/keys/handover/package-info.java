/** What a server has from, or owes to, the last or next owner of its keys (L9, M1). */
@NullMarked
package dev.rangefence.cache.keys.handover;

import org.jspecify.annotations.NullMarked;
