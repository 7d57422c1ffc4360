package io.isochron.gateway.read;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Table;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.StoredExpression;
import io.isochron.executor.plan.Types;
import io.isochron.sql.bind.StoredExpressions;
import io.isochron.sql.lex.Renaming;
import io.isochron.sql.statement.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes definitions as SQL that means the same on the session's search path. */
public record DefinitionTexts(CatalogObjects objects) {
  /** In the form in which PostgreSQL shows one. An identity column has none. */
  public @Nullable String defaultOf(Table table, Column column) {
    ComputedDefault computed = table.schema().defaults().get(column.id());
    if (computed != null) {
      return computed.isIdentity()
          ? null
          : renamed(StoredExpressions.withOffsets(computed.expression(), column), table);
    }
    String value = column.defaultValue();
    DataType type = column.type();
    if (value == null) {
      return null;
    } else if (type.equals(DataType.BOOLEAN)) {
      return Boolean.toString(value.equals("t"));
    }
    boolean isNumber = Types.convertsImplicitly(type.kind(), DataType.Kind.DOUBLE);
    return isNumber && value.matches("[\\d.]+")
        ? value
        : literal(value) + "::" + new CatalogTypes(objects).sqlName(type.unlimited());
  }

  private static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  public String condition(StoredExpression stored, Table table) {
    return renamed(StoredExpressions.withOffsets(stored, table.schema()), table);
  }

  /** With today's names of its columns and relations. */
  public String renamed(StoredExpression stored, Table table) {
    Map<String, String> renamed = new HashMap<>();
    stored.columns().forEach((name, id) -> renamed.put(name, table.schema().column(id).name()));
    renamed.entrySet().removeIf(it -> it.getKey().equals(it.getValue()));
    IntPredicate isColumn =
        renamed.isEmpty() ? _ -> false : StoredExpressions.columnPlaces(stored, table.schema());
    String text =
        Renaming.ofNames(
            stored.text(),
            name ->
                Optional.ofNullable(renamed.get(name.text()))
                    .filter(_ -> isColumn.test(name.start()))
                    .map(Statement::identifier));
    StoredExpression onPath =
        StoredExpressions.withNames(
            new StoredExpression(text, stored.zone(), Map.of(), stored.sequences()),
            string ->
                ViewStrings.nameIn(string)
                    .filter(it -> it.schema() != null)
                    .map(it -> objects.sqlName(requireNonNull(it.schema()), it.name())));
    return Renaming.ofSequences(
        Renaming.ofTypes(
            onPath.text(),
            path ->
                Optional.ofNullable(stored.types().get(String.join(".", path)))
                    .map(new CatalogTypes(objects)::sqlName)),
        string ->
            Optional.ofNullable(stored.sequences().get(string))
                .flatMap(objects.state().sequences()::find)
                .map(it -> objects.sqlName(it.name())));
  }

  /** One column's name, or for column 0 the whole statement. */
  String index(CatalogRelation index, CatalogRelation.OfIndex source, long column) {
    if (column != 0) {
      return column < 0 || column > index.columns().size()
          ? ""
          : Statement.identifier(index.columns().get((int) column - 1).name());
    }
    String predicate = predicate(source);
    return "CREATE %sINDEX %s ON %s USING btree %s%s%s"
        .formatted(
            source.unique() == null ? "" : "UNIQUE ",
            Statement.identifier(index.name()),
            objects.qualifiedName(source.table().name()),
            columns(source.table(), index.columns().stream().map(Column::id).toList()),
            nullsAreEqual(source.unique()) ? " NULLS NOT DISTINCT" : "",
            predicate == null ? "" : " WHERE " + predicate);
  }

  static boolean nullsAreEqual(@Nullable Constraint rule) {
    return rule instanceof Constraint.Unique unique && !unique.nullsDistinct();
  }

  @Nullable String predicate(CatalogRelation.OfIndex index) {
    return index.where() != null ? "(" + condition(index.where(), index.table()) + ")" : null;
  }

  String constraint(Table table, Constraint rule) {
    String columns = columns(table, rule.columns());
    String text =
        switch (rule) {
          case Constraint.PrimaryKey _ -> "PRIMARY KEY " + columns;
          case Constraint.Unique _ ->
              "UNIQUE " + (nullsAreEqual(rule) ? "NULLS NOT DISTINCT " : "") + columns;
          case Constraint.Check check -> "CHECK (" + condition(check.condition(), table) + ")";
          case Constraint.ForeignKey key -> "FOREIGN KEY " + columns + references(key);
        };
    String timing =
        switch (rule.timing()) {
          case NOT_DEFERRABLE -> "";
          case INITIALLY_IMMEDIATE -> " DEFERRABLE";
          case INITIALLY_DEFERRED -> " DEFERRABLE INITIALLY DEFERRED";
        };
    return text
        + timing
        + (rule.notEnforced() ? " NOT ENFORCED" : isValidated(rule) ? "" : " NOT VALID");
  }

  static boolean isValidated(Constraint rule) {
    return !(rule instanceof Constraint.Check check && !check.validated()
        || rule instanceof Constraint.ForeignKey key && !key.validated());
  }

  private String references(Constraint.ForeignKey key) {
    Table parent = requireNonNull(objects.state().tables().get(key.parent()));
    return " REFERENCES "
        + objects.sqlName(parent.name())
        + columns(parent, key.parentColumns())
        + (key.matchFull() ? " MATCH FULL" : "")
        + action("UPDATE", key.onUpdate())
        + action("DELETE", key.onDelete());
  }

  private static String action(String event, Constraint.Action action) {
    return action == Constraint.Action.NO_ACTION
        ? ""
        : " ON " + event + " " + action.name().replace('_', ' ');
  }

  private static String columns(Table table, List<Integer> ids) {
    return ids.stream()
        .map(id -> Statement.identifier(table.schema().column(id).name()))
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
