/** The Java client's public API: start at {@link dev.rangefence.client.RangefenceClient}. */
@NullMarked
package dev.rangefence.client;

import org.jspecify.annotations.NullMarked;
