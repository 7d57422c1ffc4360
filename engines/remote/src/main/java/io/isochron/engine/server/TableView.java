package io.isochron.engine.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.Hash;
import io.isochron.core.schema.Backfill;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A table as a server's own users read it: the shards that one node keeps there, at a delta.
 *
 * @param backfills the defaults that older versions do not store
 * @param deltas the ends of ranges, ascending. A delta can be read if an odd number are up to it
 * @param parts the stores of those shards that have had a change
 */
public record TableView(
    int id,
    String name,
    Schema schema,
    List<Backfill> backfills,
    List<Long> deltas,
    List<Part> parts) {

  /**
   * One shard's store.
   *
   * @param layout null in a server that types no column
   * @param needed the delta that it must have applied in order to answer at all those deltas
   */
  public record Part(Generation generation, @Nullable Layout layout, long needed) {
    /** The typed column with this id. It has none that was added after its last change. */
    public Optional<Layout.Field> field(int id) {
      return layout == null ? Optional.empty() : layout.field(id);
    }

    private boolean packs(int id) {
      return layout != null && Arrays.binarySearch(layout.restIds(), id) >= 0;
    }
  }

  /**
   * What tells one definition of a view from another.
   *
   * @param signature a hash of its name and columns
   * @param shape a hash of all but the deltas
   */
  public record Stamp(int id, long signature, long shape) {
    /** The inverse of {@link #toString}; empty for any other text. */
    public static Optional<Stamp> parse(String text) {
      return Optional.of(text)
          .filter(it -> it.matches("\\d{1,9}(_\\d{1,18}){2}"))
          .map(it -> Arrays.stream(it.split("_")).mapToLong(Long::parseLong).toArray())
          .map(numbers -> new Stamp((int) numbers[0], numbers[1], numbers[2]));
    }

    @Override
    public String toString() {
      return id + "_" + signature + "_" + shape;
    }
  }

  /** The table's columns, less any that lie packed in {@code sys_rest}. */
  public List<Column> columns() {
    return schema.columns().stream()
        .filter(column -> parts.stream().noneMatch(part -> part.packs(column.id())))
        .map(it -> new Column(it.id(), it.name(), it.type().withEnumAsText(), it.notNull(), null))
        .toList();
  }

  public Optional<Backfill> backfill(Column column) {
    return backfills.stream().filter(it -> it.column() == column.id()).findAny();
  }

  public List<Long> needed() {
    return parts.stream().map(Part::needed).toList();
  }

  public Stamp stamp() {
    String signature =
        name + columns().stream().map(it -> List.of(it.id(), it.name(), it.type())).toList();
    List<String> stores =
        parts.stream()
            .map(it -> it.generation + ":" + (it.layout == null ? 0 : it.layout.values().size()))
            .toList();
    return new Stamp(id, hash(signature), hash(signature + stores));
  }

  /** Below 2^53, so that Lua holds it too. */
  private static long hash(String text) {
    return Hash.of(text.getBytes(UTF_8)) >>> 11;
  }
}
