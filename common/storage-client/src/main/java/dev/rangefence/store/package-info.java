/**
 * What a cache server needs of the store behind it: quorum reads, and writes that a guard checks.
 */
@NullMarked
package dev.rangefence.store;

import org.jspecify.annotations.NullMarked;
