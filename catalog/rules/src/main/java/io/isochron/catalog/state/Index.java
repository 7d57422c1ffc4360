package io.isochron.catalog.state;

import io.isochron.core.schema.IndexKey;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/** A secondary index of a table, over columns that are known by their ids. */
public record Index(String name, List<Integer> columns) {
  /** The engine that keeps indexes. */
  public static final String ENGINE = "row";

  public static final int MOST_A_TABLE = 32;

  public Index withColumns(IntUnaryOperator ids) {
    return new Index(name, columns.stream().map(ids::applyAsInt).toList());
  }

  /** It finds rows by all its columns, and also by the first alone. */
  Stream<IndexKey> keys() {
    return Stream.of(columns, List.of(columns.getFirst())).map(IndexKey::new);
  }
}
