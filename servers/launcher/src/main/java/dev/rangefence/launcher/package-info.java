/**
 * Reads a command line, its environment and its config file, and turns failures into exit codes.
 */
@NullMarked
package dev.rangefence.launcher;

import org.jspecify.annotations.NullMarked;
