package io.isochron.catalog;

import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.LogicalTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What can be done to a {@link io.isochron.catalog.state.NamedConsumer}. */
public sealed interface ConsumerChange {
  /**
   * Registers one.
   *
   * @param tables none for the whole cluster
   * @param after the delta that it has already; null to begin with all that is retained
   */
  record Create(List<LogicalTable.Id> tables, @Nullable Long after, Age maxLag)
      implements ConsumerChange {
    public static Create ofCluster(long after, Age maxLag) {
      return new Create(List.of(), after, maxLag);
    }
  }

  /** Raises its position. An earlier delta does nothing. */
  record Advance(long delta) implements ConsumerChange {}

  record SetMaxLag(Age maxLag) implements ConsumerChange {}

  record Drop() implements ConsumerChange {}
}
