/** What only the leading controller does and knows. All of it is dropped when it steps down. */
@NullMarked
package dev.rangefence.controller.leader;

import org.jspecify.annotations.NullMarked;
