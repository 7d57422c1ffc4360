package io.isochron.testkit.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.Backfill;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Decimals;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Aggregation;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.ServerEngine;
import io.isochron.engine.server.TableView;
import io.isochron.testkit.sim.SimDisk;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A table of every type, with awkward names, as a server's own users get it. It has two shards.
 *
 * <p>Delta 1 gives the first shard a row of {@link #VALUES}, and the second one a row of NULLs.
 * Delta 2 adds a default for each value again, under other names. Delta 3 deletes the first row.
 */
public final class Showcase implements AutoCloseable {
  /** It would end a name, a string or a statement in any server, or be taken for a parameter. */
  public static final String NAME = "a'\"`\\ ? {d 'x'} %s $1 $$ ]] --é";

  private record Value(String name, DataType type, Vector vector) {}

  private static final List<Value> VALUES =
      List.of(
          number("yes", DataType.BOOLEAN, 1),
          number("small", DataType.SMALLINT, Short.MIN_VALUE),
          number("delta", DataType.BIGINT, Long.MIN_VALUE),
          number("cents", DataType.decimal(5, 2), -99_999),
          decimal("wide", DataType.decimal(38, 10), "-9999999999999999999999999999.9999999999"),
          number("real", DataType.DOUBLE, Double.doubleToLongBits(0.1)),
          number("day", DataType.DATE, -1),
          number("moment", DataType.TIMESTAMP, -1),
          bytes("id", DataType.UUID, HexFormat.of().parseHex("f011223344556677e899aabbccddeeff")),
          bytes(NAME, DataType.TEXT, "é'".getBytes(UTF_8)));

  private final ServerEngine engine;
  private final List<Copy> copies;
  private final List<Column> columns =
      new ArrayList<>(
          List.of(
              new Column(ColumnIds.of(0, true), "lane", DataType.TEXT, true, null),
              new Column(ColumnIds.of(1, false), "n", DataType.INTEGER, true, null)));
  private final List<Backfill> backfills = new ArrayList<>();

  /** Takes over a client, and applies and shows delta 1. */
  public Showcase(Server client) {
    engine = new ServerEngine(client, new SimDisk(0).mount());
    copies = List.of(engine.open(new CopyId(1, 0)), engine.open(new CopyId(1, 1)));
    VALUES.forEach(value -> add(value.name, value.type));
    Batch full = change("full", ColumnIds.UPSERT);
    for (int i = 0; i < VALUES.size(); i++) {
      full = full.with(columns.get(2 + i).id(), VALUES.get(i).vector);
    }
    apply(0, 1, full);
    apply(1, 1, change("", ColumnIds.UPSERT));
    publish(1L, 2L);
  }

  /** Shows delta 2, whose columns no store has. The first ones are dropped. */
  public void replaceColumnsByDefaults() {
    for (Value value : VALUES) {
      backfills.add(new Backfill(add(value.name, value.type), 2, Backfill.valueOf(value.vector)));
    }
    columns.subList(2, 2 + VALUES.size()).clear();
    publish(1L, 3L);
  }

  /** Checks the server's own groups and sums of every type, from delta 1 on, and their refusal. */
  public void checkAggregates(Supplier<Runnable> backUp, String... unfitKeys) {
    Copy copy = copies.getFirst();
    Runnable setBack = backUp.get();
    Batch twin = change("twin", ColumnIds.UPSERT);
    for (int i = 0; i < VALUES.size(); i++) {
      twin = twin.with(columns.get(2 + i).id(), VALUES.get(i).vector);
    }
    apply(0, 2, Batch.concat(List.of(change("none", ColumnIds.UPSERT), twin)));
    apply(0, 3, change("full", ColumnIds.DELETE));
    Aggregation.Measure rows = new Aggregation.Measure(ColumnIds.KEY, false);
    for (int i = 0; i < VALUES.size(); i++) {
      int id = columns.get(2 + i).id();
      Aggregation byValue =
          new Aggregation(
              List.of(id, columns.get(1).id(), columns.get(2).id()),
              List.of(
                  rows,
                  new Aggregation.Measure(id, false),
                  new Aggregation.Measure(columns.get(1).id(), true)));
      if (List.of(unfitKeys).contains(VALUES.get(i).name)) {
        assertThat(copy.aggregate(2, byValue)).isNull();
        continue;
      }
      Aggregation.Totals found = requireNonNull(copy.aggregate(2, byValue));
      int some = found.keys().getFirst().isNull(0) ? 1 : 0;
      assertThat(found.groups()).isEqualTo(2);
      assertThat(Backfill.valueOf(found.keys().getFirst().select(new int[] {some}, 1)))
          .isEqualTo(Backfill.valueOf(VALUES.get(i).vector));
      assertThat(found.counts()).extracting(it -> it.get(some)).containsExactly(2L, 2L, 2L);
      assertThat(found.counts()).extracting(it -> it.get(1 - some)).containsExactly(1L, 0L, 1L);
    }
    Aggregation sums =
        new Aggregation(
            List.of(),
            Stream.of(1, 3, 4, 5)
                .map(i -> new Aggregation.Measure(columns.get(i).id(), true))
                .toList());
    assertThat(requireNonNull(copy.aggregate(2, sums)).sums().toString())
        .isEqualTo("[[-21], [-65536], [-18446744073709551616], [-1999.98]]");
    assertThat(requireNonNull(copy.aggregate(9, sums)).sums().toString())
        .isEqualTo("[[-14], [-32768], [-9223372036854775808], [-999.99]]");
    assertThat(requireNonNull(copy.aggregate(0, sums)).groups()).isZero();

    Aggregation byLane = new Aggregation(List.of(columns.getFirst().id()), List.of());
    apply(0, 4, change("x".repeat(Aggregation.MOST_KEY_BYTES + 9), ColumnIds.UPSERT));
    assertThat(requireNonNull(copy.aggregate(3, byLane)).groups()).isEqualTo(2);
    assertThat(copy.aggregate(4, byLane)).isNull();
    setBack.run();
    assertThatThrownBy(() -> copy.aggregate(2, sums)).hasMessageContaining("restored");
  }

  /**
   * Checks that the view fails wherever its answer could be wrong.
   *
   * @param read gives a line for each row at a delta
   * @param backUp saves the stores, but not the view or its deltas, and returns what puts them back
   */
  public void checkRefusals(LongFunction<List<String>> read, Supplier<Runnable> backUp) {
    apply(0, 2, change("absent", ColumnIds.DELETE));
    Runnable setBack = backUp.get();
    apply(0, 3, change("full", ColumnIds.DELETE));
    assertRefused(read, 3);
    publish(1L, 4L, 1L << 52, (1L << 52) + 1);
    assertThat(read.apply(1)).hasSize(2);
    assertThat(read.apply(3)).hasSize(1);
    assertThat(read.apply(1L << 52)).hasSize(1);
    assertRefused(read, 0);
    assertRefused(read, 4);

    Runnable setForward = backUp.get();
    setBack.run();
    assertRefused(read, 3);
    setForward.run();
    assertThat(read.apply(3)).hasSize(1);

    copies.getFirst().dropHistory(3);
    NumberedRows.settle(copies.getFirst());
    assertRefused(read, 1);
    assertThat(read.apply(3)).hasSize(1);

    // A planner must not find that there can be no row, and so skip the check.
    engine.publish(
        List.of(new TableView(1, NAME, schema(), backfills, List.of(1L, 2L), List.of())));
    assertThat(read.apply(1)).isEmpty();
    assertRefused(read, 3);

    engine.publish(List.of());
    assertThatThrownBy(() -> read.apply(3)).isInstanceOf(RuntimeException.class);
  }

  private static void assertRefused(LongFunction<List<String>> read, long delta) {
    assertThatThrownBy(() -> read.apply(delta)).hasMessageFindingMatch("has not applied|throwIf");
  }

  private int add(String name, DataType type) {
    int id = ColumnIds.of(columns.size(), type.holdsBytes());
    columns.add(new Column(id, name, type, false, null));
    return id;
  }

  private Schema schema() {
    return new Schema(List.copyOf(columns), List.of(columns.get(0).id(), columns.get(1).id()));
  }

  private Batch change(String lane, long op) {
    BytesVector key =
        schema().keyCodec().encode(BytesVector.of(lane.getBytes(UTF_8)), LongVector.filled(-7, 1));
    return new Batch(
        1, new int[] {ColumnIds.KEY, ColumnIds.OP}, new Vector[] {key, LongVector.filled(op, 1)});
  }

  private void apply(int shard, long delta, Batch changes) {
    copies.get(shard).apply(delta, schema(), BatchCursor.of(List.of(changes)));
  }

  private void publish(Long... deltas) {
    List<TableView.Part> parts =
        copies.stream().flatMap(copy -> engine.partOf(copy, copy.applied()).stream()).toList();
    engine.publish(List.of(new TableView(1, NAME, schema(), backfills, List.of(deltas), parts)));
  }

  private static Value number(String name, DataType type, long value) {
    return new Value(name, type, LongVector.filled(value, 1));
  }

  private static Value bytes(String name, DataType type, byte[] value) {
    return new Value(name, type, BytesVector.of(value));
  }

  private static Value decimal(String name, DataType type, String value) {
    Vector vector = type.newVector(1);
    Decimals.append(type, new BigDecimal(value), vector);
    return new Value(name, type, vector);
  }

  @Override
  public void close() {
    copies.forEach(Copy::close);
    engine.close();
  }
}
