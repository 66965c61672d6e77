/** One connection to each server: its calls, its windows, its leases, and whether it answers. */
@NullMarked
package dev.rangefence.client.links;

import org.jspecify.annotations.NullMarked;
