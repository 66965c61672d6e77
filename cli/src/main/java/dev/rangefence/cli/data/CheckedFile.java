package dev.rangefence.cli.data;

import dev.rangefence.core.Key;
import dev.rangefence.load.Run;
import java.util.List;

/**
 * A file that has been read once, checked and sorted. Its names are of the very bytes that were
 * sorted, so it makes no difference whether the file changes during or after that.
 *
 * @param name the same for two files only if they have the same entries. Receipts store it
 * @param hash as {@link ImportFile#hash} gives it, if that was asked for
 * @param marks of its {@link LineSample}
 */
record CheckedFile(long entries, String name, String hash, List<Key> marks, List<Run> runs) {}
