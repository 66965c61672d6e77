/** The binary form of records, on the wire and on disk. */
@NullMarked
package dev.rangefence.core.codec;

import org.jspecify.annotations.NullMarked;
