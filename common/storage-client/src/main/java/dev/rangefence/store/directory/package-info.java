/** What placement, storage nodes and operators say to each other about tablets and groups. */
@NullMarked
package dev.rangefence.store.directory;

import org.jspecify.annotations.NullMarked;
