/** What operators do to a running cluster, each at the worst moment. */
@NullMarked
package dev.rangefence.verify.scenario.operators;

import org.jspecify.annotations.NullMarked;
