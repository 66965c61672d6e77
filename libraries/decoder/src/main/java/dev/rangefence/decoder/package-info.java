/** Values as objects, each version parsed once. */
@NullMarked
package dev.rangefence.decoder;

import org.jspecify.annotations.NullMarked;
