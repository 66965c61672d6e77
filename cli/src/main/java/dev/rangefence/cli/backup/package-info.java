/** Backups of a running cluster, and their files. */
@NullMarked
package dev.rangefence.cli.backup;

import org.jspecify.annotations.NullMarked;
