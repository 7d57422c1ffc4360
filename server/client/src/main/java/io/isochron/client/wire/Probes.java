package io.isochron.client.wire;

import io.isochron.rpc.Address;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Asks gateways for a sign of life, for one job, and learns how long that may take. Thread-safe.
 */
final class Probes {
  /**
   * Asks for GSS encryption, which a gateway declines at once and without asking any other node.
   */
  private static final int GSS_REQUEST = 80_877_104;

  enum Answer {
    GIVEN,
    /** As by a gateway that is stopping, and lets its clients finish. */
    REFUSED,
    NONE
  }

  private final AtomicLong slowestNanos = new AtomicLong();

  /** The longest that any answer has taken. */
  long slowestNanos() {
    return slowestNanos.get();
  }

  Answer ask(Address gateway, Duration timeout) {
    int millis = Math.toIntExact(timeout.toMillis());
    try (Socket socket = new Socket()) {
      long began = System.nanoTime();
      socket.connect(gateway.resolve(), millis);
      socket.setSoTimeout(millis);
      socket.getOutputStream().write(ByteBuffer.allocate(8).putInt(8).putInt(GSS_REQUEST).array());
      if (socket.getInputStream().read() < 0) {
        return Answer.REFUSED;
      }
      long took = System.nanoTime() - began;
      slowestNanos.accumulateAndGet(took, Math::max);
      return Answer.GIVEN;
    } catch (SocketTimeoutException silent) {
      return Answer.NONE;
    } catch (IOException refused) {
      return Answer.REFUSED;
    }
  }
}
