/** Which clients may use their copy of a key without asking (R1 to R3). */
@NullMarked
package dev.rangefence.cache.leases;

import org.jspecify.annotations.NullMarked;
