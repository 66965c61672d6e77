/** Storage as the controllers' witness: founding, noticing a restore, and recovery (I2 to I6). */
@NullMarked
package dev.rangefence.controller.witness;

import org.jspecify.annotations.NullMarked;
