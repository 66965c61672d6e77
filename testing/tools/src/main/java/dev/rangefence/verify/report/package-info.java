/** The result of a run, as text, JSON and a timeline. */
@NullMarked
package dev.rangefence.verify.report;

import org.jspecify.annotations.NullMarked;
