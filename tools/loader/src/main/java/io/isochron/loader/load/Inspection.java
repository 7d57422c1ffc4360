package io.isochron.loader.load;

import io.isochron.client.Sql;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.SqlState;
import io.isochron.loader.input.BadRows;
import io.isochron.loader.input.TableColumns;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Runs a load's checks on its write, whose rows only the connection that holds it can read. */
final class Inspection {
  private static final int LONGEST_VALUE = 80;

  private final List<Check> checks;
  private final Progress progress;
  private final List<List<String>> columns = new ArrayList<>();

  /** Has the queries planned, so that a mistake in one shows before any row is sent. */
  Inspection(List<Check> checks, Owner owner, Progress progress) throws SQLException {
    this.checks = checks;
    this.progress = progress;
    for (Check check : checks) {
      try {
        // This also refuses what the gateway takes for more than one statement.
        columns.add(TableColumns.names(owner.run(it -> it.describe(check.query()))));
      } catch (SQLException e) {
        throw placed(check, e);
      }
    }
  }

  /** Makes the write's rows final, and throws if a query finds any. Returns its changes. */
  long run(WireConnection owner) throws SQLException {
    owner.setPatience(Duration.ZERO); // A silent gateway is noticed in other ways.
    progress.doing("checking constraints");
    long changes = Long.parseLong(prepare(owner));
    StringJoiner findings = new StringJoiner("\n");
    int failed = 0;
    for (int i = 0; i < checks.size(); i++) {
      progress.doing("check %d of %d".formatted(i + 1, checks.size()));
      List<String> values = valuesOf(checks.get(i), owner);
      if (!values.isEmpty()) {
        failed++;
        findings.add(describe(checks.get(i), columns.get(i), values));
      }
    }
    if (failed > 0) {
      throw new SQLException(
          "%d of %d checks found rows, and nothing was saved\n%s"
              .formatted(failed, checks.size(), findings),
          SqlState.CHECK_VIOLATION.code());
    }
    owner.setPatience(Attempt.PATIENCE);
    progress.doing("saving");
    progress.reached("checked");
    return changes;
  }

  private static String prepare(WireConnection owner) throws SQLException {
    try {
      return owner.run("SELECT prepare_write()").getFirst();
    } catch (ServerError e) {
      throw ServerError.is(e, SqlState.UNDEFINED_FUNCTION)
          ? new SQLException(
              "--check and --dry-run need gateways of this release; finish the upgrade",
              e.getSQLState(),
              e)
          : e;
    }
  }

  /** A cursor takes nothing but a query, and reads no further than it is asked to. */
  private static List<String> valuesOf(Check check, WireConnection owner) throws SQLException {
    try {
      return owner.run(
          "DECLARE load_check CURSOR FOR "
              + check.query()
              + "\n; FETCH "
              + (BadRows.MOST + 1)
              + " FROM load_check; CLOSE load_check");
    } catch (SQLException e) {
      throw placed(check, e);
    }
  }

  private static SQLException placed(Check check, SQLException failure) {
    return failure instanceof ServerError && !ServerError.isPassing(failure)
        ? new SQLException(
            check.place() + ": " + Sql.message(failure), failure.getSQLState(), failure)
        : failure;
  }

  private static String describe(Check check, List<String> names, List<String> values) {
    int rows = values.size() / names.size();
    StringJoiner lines = new StringJoiner("\n    ");
    lines.add(
        "  %s found %s:"
            .formatted(
                check.place(),
                rows > BadRows.MOST
                    ? "more than " + BadRows.MOST + " rows; the first are"
                    : rows == 1 ? "1 row" : rows + " rows"));
    for (int row = 0; row < Math.min(rows, BadRows.MOST); row++) {
      StringJoiner line = new StringJoiner(", ");
      for (int column = 0; column < names.size(); column++) {
        line.add(names.get(column) + "=" + shown(values.get(row * names.size() + column)));
      }
      lines.add(line.toString());
    }
    return lines.toString();
  }

  /** On one line, and with nothing that a terminal would act on. */
  private static String shown(String value) {
    return (value.length() > LONGEST_VALUE ? value.substring(0, LONGEST_VALUE) + "..." : value)
        .replaceAll("\\p{Cc}", "?");
  }
}
