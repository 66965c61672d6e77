/** Linked mode: a cache server inside the application, whose own keys are read by a method call. */
@NullMarked
package dev.rangefence.linked;

import org.jspecify.annotations.NullMarked;
