/** The steps by which a restore or a first import fills a closed cluster, and opens it. */
@NullMarked
package dev.rangefence.load;

import org.jspecify.annotations.NullMarked;
