/** An ordered store of bytes on the local disk. */
@NullMarked
package dev.rangefence.storage.engine;

import org.jspecify.annotations.NullMarked;
