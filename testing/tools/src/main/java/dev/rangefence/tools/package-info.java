/** What the benchmark and the verifier share, and how the command finds them. */
@NullMarked
package dev.rangefence.tools;

import org.jspecify.annotations.NullMarked;
