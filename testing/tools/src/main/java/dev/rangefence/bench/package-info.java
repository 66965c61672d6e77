/** The bench command: its options, and the order in which systems and loads are measured. */
@NullMarked
package dev.rangefence.bench;

import org.jspecify.annotations.NullMarked;
