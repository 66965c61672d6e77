/** What waits for storage or for a loop, and what is turned away: windows, queues and budgets. */
@NullMarked
package dev.rangefence.cache.keys.flow;

import org.jspecify.annotations.NullMarked;
