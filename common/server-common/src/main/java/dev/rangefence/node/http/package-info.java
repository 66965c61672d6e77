/** A node's read-only HTTP endpoint. */
@NullMarked
package dev.rangefence.node.http;

import org.jspecify.annotations.NullMarked;
