/** Small parts that every module uses. Not for applications. */
@NullMarked
package dev.rangefence.core.internal;

import org.jspecify.annotations.NullMarked;
