package dev.rangefence.simulation;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.testkit.SimProcess;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A simulated process that goes on after a task has thrown, and that uses each frame's memory
 * again, as a real one does.
 */
final class FragileProcess implements Network, Loop {
  private final SimProcess process;
  private final boolean failureEndsLink;
  private boolean allocating;

  FragileProcess(SimProcess process, boolean failureEndsLink) {
    this.process = process;
    this.failureEndsLink = failureEndsLink;
  }

  /** Whether the running code is this process's own, and not the simulation's. */
  boolean isAllocating() {
    return allocating;
  }

  /** Runs {@code task} as one of the application's threads. */
  <T> T call(Supplier<T> task) {
    allocating = true;
    try {
      return task.get();
    } finally {
      allocating = false;
    }
  }

  private boolean survives(Runnable task) {
    allocating = true;
    try {
      task.run();
      return true;
    } catch (OutOfMemoryError full) {
      return false;
    } finally {
      allocating = false;
    }
  }

  Loop loop() {
    return this;
  }

  @Override
  public Clock clock() {
    return process.clock();
  }

  @Override
  public RandomGenerator random() {
    return process.loop().random();
  }

  @Override
  public boolean inLoop() {
    return process.loop().inLoop();
  }

  @Override
  public void execute(Runnable task) {
    process.loop().execute(() -> survives(task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return process.loop().schedule(delayNanos, () -> survives(task));
  }

  @Override
  public Affiliation affiliation() {
    return process.affiliation();
  }

  @Override
  public <M> Link<M> connect(
      Address address, Protocol<M> protocol, Loop loop, Receiver<M> receiver) {
    AtomicReference<Link<M>> link = new AtomicReference<>();
    Receiver<M> fragile =
        new Receiver<>() {
          @Override
          public void onOpen() {
            handle(receiver::onOpen);
          }

          @Override
          public void onMessage(long call, M message) {
            byte[] frame = protocol.codec().encode(message);
            handle(() -> receiver.onMessage(call, protocol.codec().decode(frame)));
            Arrays.fill(frame, (byte) '?');
          }

          @Override
          public void onWritable() {
            survives(receiver::onWritable);
          }

          @Override
          public void onClosed(Closure why) {
            survives(() -> receiver.onClosed(why));
          }

          private void handle(Runnable event) {
            if (!survives(event) && failureEndsLink) {
              link.get().close();
            }
          }
        };
    link.set(process.connect(address, protocol, process.loop(), fragile));
    return link.get();
  }
}
