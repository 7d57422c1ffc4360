package io.isochron.engine.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.bytes.Hash;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.KeyCodec;
import io.isochron.core.schema.Schema;
import io.isochron.core.schema.Widening;
import io.isochron.engine.Aggregation;
import io.isochron.engine.Copy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which columns a copy has in a server that stores typed rows. It only ever grows.
 *
 * @param keys the primary key's columns, in its order
 * @param values the other typed columns, in order of id, under the names that they were given here
 * @param restIds the columns that lie together in {@code sys_rest}: those past the most that are
 *     typed, and those that were dropped before the copy met them
 */
public record Layout(List<Field> keys, List<Field> values, int[] restIds) {
  /** Even at their widest, this many columns fit in the 8 kB that PostgreSQL allows a row. */
  private static final int MOST_TYPED = 200;

  /** PostgreSQL cuts a longer name. */
  public static final int MOST_NAME_BYTES = 63;

  private static final Set<String> RESERVED =
      Set.of("tableoid", "xmin", "cmin", "xmax", "cmax", "ctid");

  /** A typed column. */
  public record Field(int id, String name, DataType type) {}

  public static Layout of(Schema schema) {
    List<Field> keys = new ArrayList<>();
    schema.keyColumns().forEach(column -> keys.add(field(column, keys)));
    return new Layout(keys, List.of(), new int[0]).with(schema);
  }

  /**
   * This layout, with any columns of a schema that it lacks, and its types where they are wider.
   */
  public Layout with(Schema schema) {
    List<Field> all = new ArrayList<>(fields());
    widenedBy(schema).forEach(wider -> all.replaceAll(it -> it.id == wider.id ? wider : it));
    for (int id : lacking(schema.valueIds())) {
      if (all.size() < MOST_TYPED) {
        all.add(field(schema.column(id), all));
      }
    }
    return new Layout(
            List.copyOf(all.subList(0, keys.size())), all.subList(keys.size(), all.size()), restIds)
        .withRest(schema.valueIds());
  }

  /** The same, with room for the columns of some deltas that the schema has dropped. */
  public Layout with(Schema schema, List<Copy.Delta> deltas) {
    return with(schema)
        .withRest(deltas.stream().map(it -> it.changes().ids()).reduce(restIds, ColumnIds::union));
  }

  /** The typed columns to which a schema gives wider types, with those. */
  public List<Field> widenedBy(Schema schema) {
    Map<Integer, DataType> types = new HashMap<>();
    schema.columns().forEach(column -> types.put(column.id(), column.type().withEnumAsText()));
    List<Field> widened = new ArrayList<>();
    for (Field field : fields()) {
      DataType type = types.getOrDefault(field.id, field.type);
      if (!type.equals(field.type) && Widening.keepsValues(field.type, type)) {
        widened.add(new Field(field.id, field.name, type));
      }
    }
    return widened;
  }

  /** Whether it has room for every value of a schema. */
  public boolean holds(Schema schema) {
    return lacking(schema.valueIds()).length == 0 && widenedBy(schema).isEmpty();
  }

  /** This layout, with any of these ids that it lacks in {@code sys_rest}. */
  public Layout withRest(int[] ids) {
    return new Layout(keys, List.copyOf(values), ColumnIds.union(restIds, lacking(ids)));
  }

  /** The value columns among these ids that have no place yet. */
  public int[] lacking(int[] ids) {
    int[] known = valueIds();
    return IntStream.of(ids)
        .filter(id -> id >= ColumnIds.FIRST_VALUE && Arrays.binarySearch(known, id) < 0)
        .toArray();
  }

  private static Field field(Column column, List<Field> others) {
    String name = column.name();
    boolean usable =
        !name.isEmpty()
            && name.getBytes(UTF_8).length <= MOST_NAME_BYTES
            && name.indexOf('\0') < 0
            && !name.startsWith("sys_")
            && !RESERVED.contains(name)
            && others.stream().noneMatch(other -> other.name.equals(name));
    return new Field(
        column.id(), usable ? name : "sys_column_" + column.id(), column.type().withEnumAsText());
  }

  /** Only those value columns that are among these ascending ids. */
  public Layout only(int[] ids) {
    IntPredicate wanted = id -> Arrays.binarySearch(ids, id) >= 0;
    return new Layout(
        keys,
        values.stream().filter(field -> wanted.test(field.id)).toList(),
        IntStream.of(restIds).filter(wanted).toArray());
  }

  /** The typed column with this id, in or outside the key. */
  public Optional<Field> field(int id) {
    return fields().stream().filter(field -> field.id == id).findAny();
  }

  /** Whether every column that an aggregation names is typed. */
  public boolean types(Aggregation wanted) {
    return Stream.concat(
            wanted.keys().stream(), wanted.measures().stream().map(Aggregation.Measure::column))
        .allMatch(id -> id == ColumnIds.KEY || field(id).isPresent());
  }

  public List<Field> fields() {
    return Stream.concat(keys.stream(), values.stream()).toList();
  }

  /** The ids of the typed value columns. */
  public int[] typedIds() {
    return values.stream().mapToInt(Field::id).toArray();
  }

  public int[] valueIds() {
    return ColumnIds.union(restIds, values.stream().mapToInt(Field::id).sorted().toArray());
  }

  public KeyCodec keyCodec() {
    return new KeyCodec(keys.stream().map(Field::type).toList());
  }

  private record Stored(String kind, int format, Layout layout) {}

  /** A kind of four letters, the format and itself, after a checksum of those. */
  public byte[] encode(String kind) {
    return encode(kind, "");
  }

  /** A layout, and a text that follows it under its checksum. Earlier releases pass over that. */
  public record Noted(Layout layout, String note) {}

  public byte[] encode(String kind, String note) {
    int format = Format.written();
    ByteSink stored = new ByteSink();
    stored.write(Codec.of(Stored.class).inFormat(format).encode(new Stored(kind, format, this)));
    if (!note.isEmpty()) {
      stored.writeString(note);
    }
    byte[] body = stored.toArray();
    ByteSink out = new ByteSink();
    out.writeLong(Hash.of(body));
    out.write(body);
    return out.toArray();
  }

  public static Layout decode(String kind, byte[] bytes) {
    return decodeNoted(kind, bytes).layout();
  }

  public static Noted decodeNoted(String kind, byte[] bytes) {
    ByteSource in = new ByteSource(bytes);
    if (bytes.length < Long.BYTES
        || in.readLong() != Hash.of(bytes, in.position(), in.remaining())
        || !in.readString().equals(kind)) {
      throw SqlState.DAMAGED.error("its server holds a damaged list of columns");
    }
    in.inFormat(Format.requireKnown((int) in.readSigned(), "its server's list of columns"));
    Layout layout = Codec.of(Layout.class).read(in);
    return new Noted(layout, in.remaining() > 0 ? in.readString() : "");
  }
}
