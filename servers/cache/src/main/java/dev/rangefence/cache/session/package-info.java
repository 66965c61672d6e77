/** One client's link: its requests, and the pacing of their replies. */
@NullMarked
package dev.rangefence.cache.session;

import org.jspecify.annotations.NullMarked;
