/** What both the owners and the operators' tools need to talk to the controllers. */
@NullMarked
package dev.rangefence.control;

import org.jspecify.annotations.NullMarked;
