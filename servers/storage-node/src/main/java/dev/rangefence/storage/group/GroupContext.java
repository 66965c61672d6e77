package dev.rangefence.storage.group;

import dev.rangefence.core.Token;
import dev.rangefence.core.link.Network;
import dev.rangefence.raft.Consensus;
import dev.rangefence.storage.engine.Engine;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What all the groups on one node share.
 *
 * @param readers runs reads, which may wait for the disk
 * @param lookUps runs the reads that commits wait for, which must not queue behind the others
 * @param floors asks the controller for a token at least as high as any that it has issued (G6)
 * @param splitBytes the size above which a tablet splits
 * @param zone the machines that may fail together with this one, or empty
 * @param faultTesting whether to obey an order to drop guards
 */
public record GroupContext(
    Consensus consensus,
    Network network,
    Engine.Opener engines,
    Executor readers,
    Executor lookUps,
    Supplier<CompletableFuture<Token>> floors,
    long splitBytes,
    boolean faultTesting,
    String zone) {}
