package io.isochron.cli;

import io.isochron.core.error.SqlState;
import io.isochron.loader.export.Destination;
import io.isochron.loader.export.Export;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Writes a table, as it was at one delta, as CSV or Parquet.")
final class ExportCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "TABLE")
  String table = "";

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description =
          "Parquet if it ends in .parquet, else CSV; compressed if it ends in .gz or .zst. - is standard output.")
  Path file = Path.of("-");

  @Option(
      names = "--delta",
      paramLabel = "N",
      description = "A number or a tag. The default is the latest.")
  String delta = "latest";

  @Option(
      names = "--streams",
      paramLabel = "N",
      description = "How many connections read at once, up to 64. The default is 8.")
  int streams = 8;

  @Option(
      names = "--spreadsheet",
      description =
          "Puts an apostrophe before what a spreadsheet would run, or change into a number.")
  boolean spreadsheet;

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws SQLException {
    if (streams < 1 || streams > Export.MOST_STREAMS) {
      throw SqlState.INVALID_PARAMETER.error(
          "--streams takes a number from 1 to " + Export.MOST_STREAMS);
    }
    long written =
        new Export(table, delta, Export.Format.ofName(file), streams, spreadsheet)
            .to(file, target.settings());
    (Destination.isStandardOutput(file) ? System.err : System.out).println("delta " + written);
    return 0;
  }
}
