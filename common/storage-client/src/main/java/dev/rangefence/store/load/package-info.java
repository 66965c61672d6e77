/** How a restore or a first import writes to storage past the cache servers (I11). */
@NullMarked
package dev.rangefence.store.load;

import org.jspecify.annotations.NullMarked;
