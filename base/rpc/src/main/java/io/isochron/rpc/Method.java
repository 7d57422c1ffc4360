package io.isochron.rpc;

import io.isochron.core.bytes.Codec;

/** A kind of request and its reply. The name and version begin every message. */
public record Method<Q, R>(String name, int version, Lane lane, Codec<Q> request, Codec<R> reply) {
  /** The most that a request or a reply may take. */
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  public static <Q, R> Method<Q, R> of(String name, Lane lane, Class<Q> request, Class<R> reply) {
    return new Method<>(name, 1, lane, Codec.versioned(request), Codec.versioned(reply));
  }

  /**
   * For another cluster, whose version is known to be at least this. The first such call counts.
   */
  public Method<Q, R> acrossClusters(int format) {
    return new Method<>(
        name, version, lane, request.acrossClusters(format), reply.acrossClusters(format));
  }
}
