/** The range map, and the choice of a server for each key. */
@NullMarked
package dev.rangefence.client.routing;

import org.jspecify.annotations.NullMarked;
