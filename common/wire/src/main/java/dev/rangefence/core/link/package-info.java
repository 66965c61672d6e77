/** Connections as interfaces, and calls on top of them. */
@NullMarked
package dev.rangefence.core.link;

import org.jspecify.annotations.NullMarked;
