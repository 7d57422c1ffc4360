package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import io.isochron.core.schema.IndexKey;
import io.isochron.core.schema.StoredExpression;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A secondary index of a table, over columns that are known by their ids.
 *
 * @param where is only shown. The index has all the rows, which changes no answer.
 */
public record Index(
    String name, List<Integer> columns, @Since(3) @Nullable StoredExpression where) {
  /** The engine that keeps indexes. */
  public static final String ENGINE = "row";

  public static final int MOST_A_TABLE = 32;

  public Index withColumns(IntUnaryOperator ids) {
    return new Index(
        name,
        columns.stream().map(ids::applyAsInt).toList(),
        where == null ? null : where.renumbered(ids));
  }

  public Index withWhere(UnaryOperator<StoredExpression> change) {
    return where == null ? this : new Index(name, columns, change.apply(where));
  }

  boolean needsOnly(List<Integer> ids) {
    return ids.containsAll(columns) && (where == null || ids.containsAll(where.columns().values()));
  }

  /** It finds rows by all its columns, and also by the first alone. */
  Stream<IndexKey> keys() {
    return Stream.of(columns, List.of(columns.getFirst())).map(IndexKey::new);
  }
}
