package io.isochron.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.session.SessionState;
import io.isochron.nodeapi.Peers;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Fetches the row of one key on the event loop. It gives nothing if that is too large. */
final class KeyLookup extends EarlyRead<StoredRow> {
  private final byte[] key;

  private KeyLookup(SessionState session, Target target, byte[] key) {
    super(session, target);
    this.key = key;
  }

  static CompletableFuture<Optional<Found<StoredRow>>> run(
      SessionState session, Target target, byte[] key) {
    return new KeyLookup(session, target, key)
        .run()
        .exceptionallyCompose(KeyLookup::unlessTooLarge);
  }

  /** The general path counts a large row against the client's memory until it has been sent. */
  private static <T> CompletableFuture<Optional<T>> unlessTooLarge(Throwable failure) {
    return Peers.is(SqlState.LIMIT_EXCEEDED, failure)
        ? completedFuture(Optional.empty())
        : CompletableFuture.failedFuture(failure);
  }

  @Override
  CompletableFuture<StoredRow> lookUp(Table table, long delta) {
    return session
        .cluster()
        .reads()
        .cached()
        .lookup(table, delta, key, session.settings().readOptions());
  }

  @Override
  long lastChange(Table table) {
    return table.shards().get(table.sharding().of(key)).lastChange();
  }
}
