package io.isochron.gateway.read;

import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.StoredExpression;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A row of {@code pg_class}. */
public record CatalogRelation(
    long oid, String schema, String name, List<Column> columns, Source source) {
  /** What Isochron keeps it as. */
  public sealed interface Source {}

  public record OfTable(Table table) implements Source {}

  public record OfView(View view) implements Source {}

  public record OfSequence(Sequence sequence) implements Source {}

  /** An index, with the primary key or the unique constraint that it stands for, if any. */
  public record OfIndex(Table table, @Nullable Constraint unique, @Nullable StoredExpression where)
      implements Source {}

  public record BuiltIn() implements Source {}

  /** As in {@code relkind}. */
  public String kind() {
    return switch (source) {
      case OfTable _ -> "r";
      case OfView(View view) -> view.materialized() ? "m" : "v";
      case BuiltIn _ -> "v";
      case OfSequence _ -> "S";
      case OfIndex _ -> "i";
    };
  }

  /** What its rights and comments are kept with; null if it is built in. */
  public @Nullable Securable thing() {
    return switch (source) {
      case OfTable(Table table) -> Securable.table(table.id());
      case OfIndex(Table table, _, _) -> Securable.table(table.id());
      case OfView(View view) -> Securable.view(view.id());
      case OfSequence(Sequence sequence) -> sequence.securable();
      case BuiltIn _ -> null;
    };
  }

  /** The number, from 1, of the column that has an id. */
  int place(int column) {
    return 1
        + IntStream.range(0, columns.size())
            .filter(i -> columns.get(i).id() == column)
            .findFirst()
            .orElse(-1);
  }

  /** The text of an array of such numbers. */
  String places(List<Integer> ids) {
    return Cells.array(ids.stream().map(this::place));
  }
}
