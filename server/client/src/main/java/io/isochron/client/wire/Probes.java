package io.isochron.client.wire;

import io.isochron.rpc.Address;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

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

  private final Map<String, Long> slowestNanos = new ConcurrentHashMap<>();

  /** The longest that an answer has taken at the middle one of some gateways. */
  long slowestNanos(List<Address> gateways) {
    long[] slowest = new long[gateways.size()];
    for (int i = 0; i < slowest.length; i++) {
      slowest[i] = slowestNanos.getOrDefault(gateways.get(i).toString(), 0L);
    }
    Arrays.sort(slowest);
    return slowest[slowest.length / 2];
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
      slowestNanos.merge(gateway.toString(), took, Math::max);
      return took <= timeout.toNanos() ? Answer.GIVEN : Answer.NONE;
    } catch (SocketTimeoutException silent) {
      return Answer.NONE;
    } catch (IOException refused) {
      return Answer.REFUSED;
    }
  }
}
