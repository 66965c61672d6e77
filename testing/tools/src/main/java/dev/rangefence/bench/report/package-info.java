/** Measurements turned into figures, tables, JSON and a plot. */
@NullMarked
package dev.rangefence.bench.report;

import org.jspecify.annotations.NullMarked;
