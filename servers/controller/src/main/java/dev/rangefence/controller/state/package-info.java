/** The replicated state, as a function of the log alone: no clock, no network. */
@NullMarked
package dev.rangefence.controller.state;

import org.jspecify.annotations.NullMarked;
