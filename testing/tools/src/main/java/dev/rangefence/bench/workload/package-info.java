/** What the clients ask for and when: synthetic workloads and recorded traces. */
@NullMarked
package dev.rangefence.bench.workload;

import org.jspecify.annotations.NullMarked;
