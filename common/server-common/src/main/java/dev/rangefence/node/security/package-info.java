/** The files that hold a process's certificates and a cluster's users. */
@NullMarked
package dev.rangefence.node.security;

import org.jspecify.annotations.NullMarked;
