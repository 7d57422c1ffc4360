package io.isochron.backup;

import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Closes a pin if the process is told to end, even while that pin is being made. Thread-safe. */
final class PinCloser implements AutoCloseable {
  /** A cluster that does not answer must not keep the process from ending. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Thread onExit = new Thread(this::closeInTime);
  private @Nullable Pin pin;
  private boolean isExiting;

  PinCloser() {
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  synchronized Pin watch(Supplier<Pin> making) {
    if (isExiting) {
      throw SqlState.CANCELLED.error("the process is ending");
    }
    Pin made = making.get();
    pin = made;
    return made;
  }

  private void closeInTime() {
    try {
      Thread.ofPlatform().daemon().start(this::closePin).join(PATIENCE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void closePin() {
    isExiting = true;
    if (pin != null) {
      pin.close();
    }
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(onExit);
    } catch (IllegalStateException exiting) {
      // The hook is running.
    }
  }
}
