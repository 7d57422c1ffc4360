package io.isochron.bench.fleet;

import static io.isochron.bench.Clock.pause;
import static java.util.Objects.requireNonNull;

import io.isochron.cli.kestrel.Judge;
import io.isochron.core.run.Futures;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the judges of the first tables which deltas hold their new versions. It learns that from
 * the cluster, so a write waits for no reader.
 */
final class Versions implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private final Estate estate;
  private final List<Judge> judges;
  private final CompletableFuture<Void> following;
  private volatile boolean closed;

  Versions(Client client, Estate estate, List<Judge> judges) {
    this.estate = estate;
    this.judges = judges;
    judges.forEach(Judge::loading);
    following =
        Jobs.start(
            () -> {
              try (Link link = client.link(0)) {
                for (boolean isLast = false; !isLast; pause(INTERVAL)) {
                  isLast = closed;
                  learn(link);
                }
              }
            });
  }

  private void learn(Link link) throws SQLException {
    long latest = Long.parseLong(requireNonNull(link.value("SELECT read_delta()")));
    for (int table = 0; table < judges.size(); table++) {
      List<Long> found = new ArrayList<>();
      for (Long next; (next = Estate.deltaOf(label(table, found.size()), link)) != null; ) {
        found.add(next);
      }
      judges.get(table).committedElsewhere(found, latest);
    }
  }

  private String label(int table, int further) {
    return estate.versionLabel(table, judges.get(table).deltas().size() + further);
  }

  /** Waits for a version to commit, and returns its delta. */
  long await(int table, int version) {
    for (long began = System.nanoTime(); judges.get(table).deltas().size() <= version; ) {
      if (following.isDone()) {
        Futures.join(following);
      }
      Link.waitFor("the write " + estate.versionLabel(table, version), began);
    }
    return judges.get(table).deltas().get(version);
  }

  /** Has every answer so far judged. */
  @Override
  public void close() {
    closed = true;
    Futures.join(following);
  }
}
