/** The API with which operators and sharders inspect and move ranges. */
@NullMarked
package dev.rangefence.control.admin;

import org.jspecify.annotations.NullMarked;
