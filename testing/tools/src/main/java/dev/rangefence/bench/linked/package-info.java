/** Times linked mode beside a bare in-process cache and beside the remote path. */
@NullMarked
package dev.rangefence.bench.linked;

import org.jspecify.annotations.NullMarked;
