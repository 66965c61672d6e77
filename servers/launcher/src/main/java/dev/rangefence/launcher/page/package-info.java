/** The read-only status page that every controller serves. */
@NullMarked
package dev.rangefence.launcher.page;

import org.jspecify.annotations.NullMarked;
