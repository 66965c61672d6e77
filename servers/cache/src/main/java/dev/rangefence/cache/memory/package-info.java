/**
 * Entries off the heap, within a limit: one writer for each partition, and readers that never wait.
 */
@NullMarked
package dev.rangefence.cache.memory;

import org.jspecify.annotations.NullMarked;
