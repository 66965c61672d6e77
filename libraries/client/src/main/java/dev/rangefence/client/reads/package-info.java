/** Queries, pages and scans: asking servers until the answers are of one instant. */
@NullMarked
package dev.rangefence.client.reads;

import org.jspecify.annotations.NullMarked;
