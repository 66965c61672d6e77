/** The client's own copies of values, and the leases under which it may use them. */
@NullMarked
package dev.rangefence.client.copies;

import org.jspecify.annotations.NullMarked;
