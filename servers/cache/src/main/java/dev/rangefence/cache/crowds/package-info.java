/** Answers a crowd's reads of keys that other servers own (R9 to R11). */
@NullMarked
package dev.rangefence.cache.crowds;

import org.jspecify.annotations.NullMarked;
