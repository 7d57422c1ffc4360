package io.isochron.rpc;

import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A request that has been encoded, and waits for its reply. */
final class Call<R> {
  final long id;
  final Method<?, R> method;
  final long deadlineNanos;
  final CompletableFuture<R> result = new CompletableFuture<>();

  <Q> Call(long id, Method<Q, R> method, Duration timeout) {
    this.id = id;
    this.method = method;
    this.deadlineNanos =
        System.nanoTime() + Math.min(TimeUnit.NANOSECONDS.convert(timeout), Long.MAX_VALUE / 4);
  }

  /** Completes the call with a reply or a failure from the peer. */
  void finish(Frame.Kind kind, ByteSource body) {
    try {
      if (kind == Frame.Kind.FAILURE) {
        throw Inbound.FAILURE.read(body).toException();
      }
      result.complete(method.reply().read(body));
    } catch (IsochronException e) {
      result.completeExceptionally(e);
    }
  }

  void fail(Address peer, String reason) {
    result.completeExceptionally(
        SqlState.NODE_UNREACHABLE.error(method.name() + " to " + peer + " failed: " + reason));
  }
}
