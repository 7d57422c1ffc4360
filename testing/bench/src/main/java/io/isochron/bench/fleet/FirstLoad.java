package io.isochron.bench.fleet;

import static io.isochron.bench.Clock.secondsSince;

import io.isochron.cli.kestrel.Workload;
import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Creates the tables, and loads those slices of their bases that have not committed. */
record FirstLoad(Client client, Link link) {
  /** More would only let the stages pile up. */
  private static final int MOST_UNAPPLIED = 2;

  void run(Estate asked, String engines, int shards) throws SQLException {
    Estate estate = agreeOn(asked, engines, shards);
    long began = System.nanoTime();
    long rows = 0;
    Deque<CompletableFuture<Void>> applying = new ArrayDeque<>();
    for (int table = 0; client.sends() && table < estate.tables(); table++) {
      List<Lines> slices = estate.slices(table);
      for (int slice = 0; slice < slices.size(); slice++) {
        String label = estate.sliceLabel(table, slice);
        if (Estate.deltaOf(label, link) == null) {
          while (applying.size() >= MOST_UNAPPLIED) {
            Futures.join(applying.remove());
          }
          var part =
              new SharedWrite.Part(
                  estate.workload(table), 0, slices.get(slice), label, client.ownerOf(0));
          applying.add(Writing.run(client, link, part));
          rows += part.lines().count();
        }
      }
    }
    applying.forEach(Futures::join);
    String last = estate.versionLabel(estate.tables() - 1, 0);
    while (Estate.deltaOf(last, link) == null) {
      Link.waitFor("the write " + last, began);
    }
    if (client.owns(0)) {
      double seconds = secondsSince(began);
      client
          .results()
          .note("load", "rows", rows, "seconds", seconds, "rows_per_s", Math.round(rows / seconds));
    }
  }

  /** The first client makes the tables, unless an earlier run has. */
  private Estate agreeOn(Estate asked, String engines, int shards) throws SQLException {
    Board board = new Board(link, client);
    if (client.owns(0) && board.read(Estate.TOPIC, 0) == null) {
      board.create();
      for (int table = 0; table < asked.tables(); table++) {
        Workload workload = asked.workload(table);
        link.run(
            "CREATE TABLE IF NOT EXISTS %s %s WITH (engines = %s, shards = %d)"
                .formatted(
                    workload.table(),
                    workload.shape().definition(),
                    Sql.literal(engines),
                    asked.shards(table, shards)));
      }
      board.post(Estate.TOPIC, asked.note());
    }
    Estate found = Estate.parse(board.await(Estate.TOPIC, 0));
    if (!found.equals(asked.inRun(found.run()))) {
      throw SqlState.INVALID_PARAMETER.error(
          "the cluster holds %s; give the same options, or first run the step `drop`"
              .formatted(found));
    }
    return found;
  }
}
