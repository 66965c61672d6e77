/** Commands that run one node in the foreground. */
@NullMarked
package dev.rangefence.launcher.roles;

import org.jspecify.annotations.NullMarked;
