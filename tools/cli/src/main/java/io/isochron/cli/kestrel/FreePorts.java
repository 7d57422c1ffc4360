package io.isochron.cli.kestrel;

import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Loopback ports for throw-away clusters, below those that the system hands to clients. */
public final class FreePorts {
  private static final int FIRST = 15_400;
  private static final int END = 20_000;
  private static final int RANGE = 100;

  /** The first port of each claimed range. Holding it keeps other processes off the rest. */
  private static final Map<Integer, ServerSocket> CLAIMS = new HashMap<>();

  private FreePorts() {}

  /**
   * The first of 99 free ports, which no other claim gets until it is released or this process
   * ends.
   */
  public static synchronized int claim() throws IOException {
    for (int range = FIRST; range < END; range += RANGE) {
      ServerSocket claim = bind(range);
      if (claim != null) {
        if (areFree(range + 1, range + RANGE)) {
          CLAIMS.put(range + 1, claim);
          return range + 1;
        }
        claim.close();
      }
    }
    throw SqlState.BAD_CONFIGURATION.error(
        "no %d ports in a row are free from %d to %d; name others with --port"
            .formatted(RANGE, FIRST, END));
  }

  /** Gives back the range that {@link #claim} gave as this port. */
  public static synchronized void release(int first) throws IOException {
    ServerSocket claim = CLAIMS.remove(first);
    if (claim != null) {
      claim.close();
    }
  }

  private static boolean areFree(int from, int to) throws IOException {
    for (int port = from; port < to; port++) {
      try (ServerSocket socket = bind(port)) {
        if (socket == null) {
          return false;
        }
      }
    }
    return true;
  }

  private static @Nullable ServerSocket bind(int port) throws IOException {
    try {
      return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    } catch (BindException taken) {
      return null;
    }
  }
}
