package io.isochron.torture;

import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.client.Sql;
import io.isochron.torture.faults.Rig;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** How fast a wiped node of each engine gets its copies back. */
final class Rebuild {
  private static final long TARGET_ROWS_A_SECOND = 2_000_000;
  private static final double SHARDS = 64;

  private Rebuild() {}

  static void measure(Run run) throws IOException, SQLException {
    Rig rig = run.start(run.options.nodes, false);
    List<String> report = new ArrayList<>();
    try (Freight freight = new Freight(run, rig.settings(), run.options.rows() / 5)) {
      freight.load();
      freight.load();
      long rows = freight.verify();
      for (String engine : ShipmentsTable.ENGINES) {
        String node = engine + "-1";
        String copies = "SELECT state FROM sys.shards WHERE node = " + Sql.literal(node);
        double held = (double) rows * rig.ask(copies).size() / SHARDS;
        rig.wipe(node);
        rig.awaitSeen(node, true);
        long began = System.nanoTime();
        rig.start(node);
        rig.awaitSeen(node, false);
        freight.awaitApplied();
        double seconds = (System.nanoTime() - began) / 1e9;
        report.add(
            "%-12s %,14.0f %9.1f %,14.0f  %s"
                .formatted(
                    node,
                    held,
                    seconds,
                    held / seconds,
                    held / seconds < TARGET_ROWS_A_SECOND ? "below the target" : ""));
      }
      freight.verify();
    }
    System.out.printf(
        "%nFrom the start of the process. History is rebuilt too, but not counted.%n");
    System.out.printf(
        "%-12s %14s %9s %14s%n", "wiped node", "current rows", "seconds", "rows a second");
    report.forEach(System.out::println);
    System.out.printf("%-12s %14s %9s %,14d%n", "target", "", "", TARGET_ROWS_A_SECOND);
  }
}
