/** What a group's leader does: answer reads, commit changes, split and move tablets. */
@NullMarked
package dev.rangefence.storage.group;

import org.jspecify.annotations.NullMarked;
