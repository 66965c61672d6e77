package dev.rangefence.raft.log;

import java.nio.ByteBuffer;

/**
 * One entry of the log.
 *
 * @param control whether it is one of Raft's own entries, which {@link SegmentLog#controlRecords}
 *     lists
 */
public record LogRecord(long index, long term, boolean control, ByteBuffer data) {}
