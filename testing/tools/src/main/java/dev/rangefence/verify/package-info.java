/** The verify command. */
@NullMarked
package dev.rangefence.verify;

import org.jspecify.annotations.NullMarked;
