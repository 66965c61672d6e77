/**
 * The store on replicated storage: what storage nodes are asked, and how each request finds its
 * leader.
 */
@NullMarked
package dev.rangefence.store.replicated;

import org.jspecify.annotations.NullMarked;
