package io.isochron.bench.fleet;

import static io.isochron.bench.Clock.secondsSince;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;

/** Takes part in a shared write, and reports it. */
final class Writing {
  private Writing() {}

  static void awaitApplied(Client client, long delta) throws SQLException {
    try (Link waiter = client.link(0)) {
      waiter.run("SELECT await_applied(" + delta + ")");
    }
  }

  /**
   * Returns once the write is acknowledged, with a future for its being applied everywhere. So an
   * absent node, which delays only the second, does not hold up the next write.
   */
  static CompletableFuture<Void> run(Client client, Link link, SharedWrite.Part part)
      throws SQLException {
    long began = System.nanoTime();
    SharedWrite write = new SharedWrite(client, link, part);
    long delta = write.run();
    double acknowledged = secondsSince(began);
    return Jobs.start(
        () -> {
          awaitApplied(client, delta);
          if (part.owner() == client.index() && write.tries() > 0) {
            client
                .results()
                .note(
                    "write",
                    "label",
                    part.label(),
                    "delta",
                    delta,
                    "rows",
                    part.lines().count(),
                    "csv_mb",
                    write.bytes() * client.senders() / 1_000_000,
                    "tries",
                    write.tries(),
                    "sent_s",
                    write.sentSeconds(),
                    "ack_s",
                    acknowledged,
                    "applied_s",
                    secondsSince(began));
          }
        });
  }
}
