/** Decides which nodes hold each group and which group has each tablet, and keeps the directory. */
@NullMarked
package dev.rangefence.placement;

import org.jspecify.annotations.NullMarked;
