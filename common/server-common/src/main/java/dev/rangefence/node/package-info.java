/** What a server process hands to the role that it runs. */
@NullMarked
package dev.rangefence.node;

import org.jspecify.annotations.NullMarked;
