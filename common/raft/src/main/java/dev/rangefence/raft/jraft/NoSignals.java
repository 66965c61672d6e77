package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.util.JRaftSignalHandler;

/**
 * Keeps JRaft from taking over SIGUSR2, with which the JVM itself suspends a thread to profile it.
 * JRaft has no switch for that, but leaves the signal alone if one of its handlers fails to load.
 */
public final class NoSignals implements JRaftSignalHandler {
  public NoSignals() {
    throw new UnsupportedOperationException("SIGUSR2 belongs to the JVM");
  }

  @Override
  public void handle(String signal) {}
}
