package io.isochron.bench;

import static io.isochron.bench.Clock.pause;

import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Lookups that one engine must answer, one after another. They name a delta that it has applied, so
 * only the engine's own queues can hold them.
 */
final class EngineLookups {
  private static final Duration GAP = Duration.ofMillis(10);

  private final CompletableFuture<Latencies> result;
  private volatile boolean ended;

  EngineLookups(ConnectionSettings settings, String engine, long delta, long keys) {
    result =
        CompletableFuture.supplyAsync(
            () -> read(settings, engine, delta, keys), Thread.ofPlatform().daemon()::start);
  }

  private Latencies read(ConnectionSettings settings, String engine, long delta, long keys) {
    String query =
        "SELECT charge FROM %s FOR SYSTEM_TIME AS OF DELTA %d WHERE shipment_id = "
            .formatted(ShipmentsTable.NAME, delta);
    SplittableRandom random = new SplittableRandom(delta);
    Latencies latencies = new Latencies();
    try (Connection connection = settings.connect(0)) {
      Sql.run(connection, "SET engine = " + Sql.literal(engine));
      while (!ended) {
        long start = System.nanoTime();
        Sql.run(connection, query + random.nextLong(1, keys + 1));
        latencies.record(System.nanoTime() - start);
        pause(GAP);
      }
      return latencies;
    } catch (SQLException e) {
      throw SqlState.UNAVAILABLE.error("a lookup in " + engine + " failed: " + e.getMessage(), e);
    }
  }

  Latencies end() {
    ended = true;
    return result.join();
  }
}
