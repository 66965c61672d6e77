/** A plain Redis server to its clients, and a Java client to the cluster. */
@NullMarked
package dev.rangefence.gateway;

import org.jspecify.annotations.NullMarked;
