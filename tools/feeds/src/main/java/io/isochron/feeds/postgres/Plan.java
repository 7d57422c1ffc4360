package io.isochron.feeds.postgres;

import io.isochron.client.ProgressLines;
import io.isochron.client.Sql;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.postgres.SourceCatalog.Enumeration;
import io.isochron.feeds.postgres.SourceCatalog.Step;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an import will define, and what it cannot. The cluster itself is the judge: each definition
 * is tried under a savepoint, in a transaction that the caller rolls back.
 */
final class Plan {
  /** Something that is made before the rows, with the statement that makes it. */
  record Creation(Ledger.Kind kind, String name, String definition, String options) {
    String sql() {
      return definition + options;
    }
  }

  private final WireConnection trial;
  private final ProgressLines progress;
  private final List<String> obstacles;
  private final List<String> differences;
  private final List<String> schemas = new ArrayList<>();
  private final List<Creation> creations = new ArrayList<>();
  private final List<SourceTable> tables = new ArrayList<>();
  private final List<Step> finishing = new ArrayList<>();

  Plan(SourceCatalog source, WireConnection trial, ProgressLines progress) throws SQLException {
    this.progress = progress;
    this.trial = trial;
    trial.run("SAVEPOINT step");
    obstacles = new ArrayList<>(source.obstacles());
    differences = new ArrayList<>(source.differences());
    for (String schema : source.schemas()) {
      String sql = "CREATE SCHEMA IF NOT EXISTS " + schema;
      boolean isMissing =
          trial
              .run("SELECT 1 FROM pg_namespace WHERE nspname = " + Sql.literal(Sql.name(schema)))
              .isEmpty();
      if (isMissing && require("schema " + schema, refusal(sql))) {
        schemas.add(sql);
      }
    }
    for (Enumeration type : source.enums()) {
      String sql = "CREATE TYPE %s AS ENUM (%s)".formatted(type.name(), type.labels());
      if (require("type " + type.name(), refusal(sql))) {
        creations.add(new Creation(Ledger.Kind.TYPE, type.name(), sql, ""));
      }
    }
    List<Step> steps = new ArrayList<>();
    for (SourceTable table : source.tables()) {
      create(table, steps);
    }
    steps.addAll(source.finishingSteps());
    tryAll(steps);
  }

  private void create(SourceTable table, List<Step> later) throws SQLException {
    Creation keyed = creation(table, true);
    SQLException refused = refusal(keyed.sql());
    Creation made = refused == null ? keyed : creation(table, false);
    if (refused != null) {
      if (!require("table " + table.name(), isClash(refused) ? refused : refusal(made.sql()))) {
        return;
      }
      differences.add(
          "table %s: its primary key becomes a unique constraint: %s"
              .formatted(table.name(), Sql.message(refused)));
      String unique =
          table
              .key()
              .replaceFirst("(?s)^(CONSTRAINT (\"[^\"]*+\"|[^\" ])++) PRIMARY KEY", "$1 UNIQUE");
      later.add(
          new Step(
              "the key of " + table.name(),
              table.name(),
              "ALTER TABLE " + table.name() + " ADD " + unique,
              ""));
    }
    creations.add(made);
    tables.add(table);
  }

  private static Creation creation(SourceTable table, boolean withKey) {
    return new Creation(
        Ledger.Kind.TABLE,
        table.name(),
        table.definition(withKey),
        " WITH (shards = " + table.shards() + ")");
  }

  /** Goes round while that helps, since a view may rest on a later one. */
  private void tryAll(List<Step> steps) throws SQLException {
    Set<String> made = new HashSet<>(Set.of(""));
    tables.forEach(table -> made.add(table.name()));
    Map<Step, SQLException> refused = new LinkedHashMap<>();
    List<Step> left = new ArrayList<>();
    for (Step step : steps) {
      if (!step.objection().isEmpty()) {
        leaveOut(step, step.objection());
      } else if (made.contains(step.table())) {
        left.add(step);
      }
    }
    for (int before = -1; before < finishing.size(); left = List.copyOf(refused.keySet())) {
      before = finishing.size();
      refused.clear();
      for (Step step : left) {
        SQLException refusal = refusal(step.sql());
        if (refusal == null) {
          finishing.add(step);
        } else {
          refused.put(step, refusal);
        }
      }
    }
    refused.forEach(
        (step, refusal) -> {
          if (isClash(refusal) || ServerError.is(refusal, SqlState.NOT_PERMITTED)) {
            require(step.subject(), refusal);
          } else {
            leaveOut(step, Sql.message(refusal));
          }
        });
  }

  private void leaveOut(Step step, String reason) {
    differences.add(step.subject() + " is left out: " + reason);
  }

  private static boolean isClash(SQLException refusal) {
    return ServerError.is(refusal, SqlState.DUPLICATE_TABLE)
        || ServerError.is(refusal, SqlState.DUPLICATE_OBJECT);
  }

  private boolean require(String subject, @Nullable SQLException refusal) {
    if (refusal != null) {
      obstacles.add(
          subject
              + ": "
              + Sql.message(refusal)
              + (isClash(refusal) ? " in the cluster, and no unfinished import made it" : ""));
    }
    return refusal == null;
  }

  /** Null if the statement has run. Trouble that is not the statement's own is thrown. */
  private @Nullable SQLException refusal(String sql) throws SQLException {
    progress.offer(
        () -> "planning: %s definitions tried".formatted(creations.size() + finishing.size()));
    try {
      trial.run(sql + "; RELEASE step; SAVEPOINT step");
      return null;
    } catch (ServerError e) {
      if (ServerError.is(e, SqlState.LIMIT_EXCEEDED)) {
        throw new SQLException(
            "the source defines more than one import can, and nothing has changed. Name fewer schemas, or leave some of it out with --exclude. The cluster says: "
                + e.getMessage(),
            e.getSQLState(),
            e);
      }
      if (!String.valueOf(e.getSQLState()).matches("(0A|22|3F|42)...|540[01]1")) {
        throw e;
      }
      trial.answer();
      trial.run("ROLLBACK TO step");
      return e;
    }
  }

  /** Why the import is refused, if it is. */
  List<String> obstacles() {
    return obstacles;
  }

  /** What will not be as it is in the source. */
  List<String> differences() {
    return differences;
  }

  /** The statements for the schemas that the cluster lacks. */
  List<String> schemas() {
    return schemas;
  }

  List<Creation> creations() {
    return creations;
  }

  List<SourceTable> tables() {
    return tables;
  }

  List<Step> finishing() {
    return finishing;
  }
}
