/** What a backup asks of storage: all records as of one instant (K1, K2). */
@NullMarked
package dev.rangefence.store.backup;

import org.jspecify.annotations.NullMarked;
