/** The traffic that runs through every scenario, all of it recorded. */
@NullMarked
package dev.rangefence.verify.load;

import org.jspecify.annotations.NullMarked;
