/** Stories of faults, each played on a cluster of real processes under load. */
@NullMarked
package dev.rangefence.verify.scenario;

import org.jspecify.annotations.NullMarked;
