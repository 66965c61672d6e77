/** Self-describing values, and the ledger of writes that tells a fresh answer from a stale one. */
@NullMarked
package dev.rangefence.bench.check;

import org.jspecify.annotations.NullMarked;
