/** Running a server's code on made-up traffic, so that it is compiled before ranges come (M3). */
@NullMarked
package dev.rangefence.cache.warmup;

import org.jspecify.annotations.NullMarked;
