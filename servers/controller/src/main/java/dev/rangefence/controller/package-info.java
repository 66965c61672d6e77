/** The controller: one replica of the group that issues leases and tokens and assigns ranges. */
@NullMarked
package dev.rangefence.controller;

import org.jspecify.annotations.NullMarked;
