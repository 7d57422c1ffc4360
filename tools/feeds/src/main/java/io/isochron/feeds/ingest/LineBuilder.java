package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.Sql;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Makes a {@link Line} from values in PostgreSQL's spelling, which may come in any order. */
final class LineBuilder {
  static final int IGNORED = -1;

  /** What ends the columns of a line, if its table has a key. */
  static final String OPERATION = ", sys_op";

  private static final long HASH_SEED = 0x9E3779B97F4A7C15L;

  /** A number beyond this scale takes too long to round. */
  private static final int MOST_SCALE = 1000;

  /** The kinds whose equal values are stored alike. */
  private static final Set<DataType.Kind> HASHED =
      EnumSet.of(
          DataType.Kind.SMALLINT,
          DataType.Kind.INTEGER,
          DataType.Kind.BIGINT,
          DataType.Kind.TEXT,
          DataType.Kind.VARCHAR,
          DataType.Kind.UUID,
          DataType.Kind.BYTEA,
          DataType.Kind.DATE,
          DataType.Kind.TIMESTAMP,
          DataType.Kind.TIMESTAMPTZ);

  private record KeyColumn(int column, ValueFormat format, Vector parsed) {}

  private final TargetTable table;
  private final boolean ignoresUnknown;
  private final Map<String, Integer> places = new HashMap<>();
  private final BitSet key = new BitSet();
  private final int[] numbered;
  private final List<Integer> decimalKey = new ArrayList<>();
  private final List<KeyColumn> hashed = new ArrayList<>();
  private final Map<BitSet, String> lists = new HashMap<>();
  private final BitSet given = new BitSet();
  private final ByteSink values = new ByteSink();
  private final ByteSink csv = new ByteSink();

  /** Where each given value lies in {@link #values}. It begins at -1 for NULL. */
  private final int[] starts;

  private final int[] ends;

  LineBuilder(TargetTable table, boolean ignoresUnknown) {
    this.table = table;
    this.ignoresUnknown = ignoresUnknown;
    starts = new int[table.columns().size()];
    ends = new int[starts.length];
    for (int column = 0; column < starts.length; column++) {
      Field field = table.columns().get(column);
      places.put(field.name(), column);
      key.set(column, table.key().contains(field.name()));
      if (key.get(column) && field.isExact() && HASHED.contains(field.type().kind())) {
        hashed.add(
            new KeyColumn(
                column,
                ValueFormats.text(field.type(), ZoneOffset.UTC),
                field.type().newVector(1)));
      } else if (key.get(column) && field.type().kind() == DataType.Kind.DECIMAL) {
        decimalKey.add(column);
      }
    }
    numbered =
        IntStream.range(0, starts.length)
            .filter(it -> table.numbered().contains(field(it).name()))
            .toArray();
  }

  void begin() {
    given.clear();
    values.truncate(0);
  }

  /** The column of exactly this name, or else the only one that differs in case; or IGNORED. */
  int column(String name) {
    Integer known = places.get(name);
    if (known != null) {
      return known;
    }
    int[] alike =
        IntStream.range(0, starts.length)
            .filter(i -> field(i).name().equalsIgnoreCase(name))
            .toArray();
    if (alike.length != 1 && !ignoresUnknown) {
      throw SqlState.UNDEFINED_COLUMN.error(
          "table %s has no column \"%s\" (--ignore-unknown leaves such fields out)"
              .formatted(table.sqlName(), name));
    }
    int column = alike.length == 1 ? alike[0] : IGNORED;
    places.put(name, column);
    return column;
  }

  Field field(int column) {
    return table.columns().get(column);
  }

  boolean isKey(int column) {
    return key.get(column);
  }

  boolean hasKey() {
    return !key.isEmpty();
  }

  /** Whether these fields have every column of the key. */
  boolean coversKey(Set<String> names) {
    return table.key().stream().allMatch(it -> names.stream().anyMatch(it::equalsIgnoreCase));
  }

  /** The values that the key has been given, as a row in SQL; empty if it has been given none. */
  String keyValues() {
    IntPredicate hasValue = it -> given.get(it) && starts[it] >= 0;
    if (key.stream().noneMatch(hasValue)) {
      return "";
    }
    return key.stream()
        .mapToObj(it -> hasValue.test(it) ? Sql.literal(text(it)) : "NULL")
        .collect(Collectors.joining(", ", "(", ")"));
  }

  boolean anyKeyValue(Predicate<String> test) {
    return key.stream().anyMatch(it -> given.get(it) && starts[it] >= 0 && test.test(text(it)));
  }

  private String text(int column) {
    return new String(values.array(), starts[column], ends[column] - starts[column], UTF_8);
  }

  void set(int column, @Nullable String text) {
    give(column);
    if (text == null) {
      starts[column] = -1;
      return;
    }
    try {
      ByteBuffer bytes = UTF_8.newEncoder().encode(CharBuffer.wrap(text));
      values.write(bytes.array(), bytes.arrayOffset(), bytes.limit());
    } catch (CharacterCodingException e) {
      throw SqlState.INVALID_UTF8.error(
          "\"%s\" has half of a surrogate pair".formatted(field(column).name()), e);
    }
    ends[column] = values.size();
  }

  void set(int column, char[] text, int from, int length) {
    int start = values.extend(length);
    byte[] bytes = values.array();
    int all = 0;
    for (int i = 0; i < length; i++) {
      all |= text[from + i];
      bytes[start + i] = (byte) text[from + i];
    }
    if (all >= 0x80) {
      values.truncate(start);
      set(column, new String(text, from, length));
    } else {
      give(column);
      starts[column] = start;
      ends[column] = start + length;
    }
  }

  private void give(int column) {
    if (given.get(column)) {
      throw SqlState.DUPLICATE_COLUMN.error(
          "\"%s\" is given twice".formatted(field(column).name()));
    }
    given.set(column);
    starts[column] = values.size();
  }

  Line finish(ConsumerRecord<?, ?> record, boolean deletes) {
    if (deletes) {
      keepOnlyKey();
    } else if (given.isEmpty()) {
      throw SqlState.BAD_COPY_FORMAT.error("it has none of the table's columns");
    }
    csv.truncate(0);
    for (int column = given.nextSetBit(0); column >= 0; column = given.nextSetBit(column + 1)) {
      if (starts[column] >= 0) {
        writeField(starts[column], ends[column]);
      }
      csv.writeByte(',');
    }
    if (hasKey()) {
      csv.writeByte(deletes ? '1' : '0');
    } else {
      csv.truncate(csv.size() - 1);
    }
    csv.writeByte('\n');
    return new Line(
        record.partition(),
        record.offset(),
        columnList(),
        csv.toArray(),
        keyHash(record),
        deletes ? Line.Effect.DELETE : takesNumber() ? Line.Effect.NUMBERED : Line.Effect.UPSERT);
  }

  private boolean takesNumber() {
    for (int column : numbered) {
      if (!given.get(column)) {
        return true;
      }
    }
    return false;
  }

  /** A delete names every column, so that it shares a COPY with whole rows. */
  private void keepOnlyKey() {
    if (!hasKey()) {
      throw SqlState.NOT_SUPPORTED.error(
          "it deletes a row, and table %s has no primary key".formatted(table.sqlName()));
    }
    for (int column = 0; column < starts.length; column++) {
      if (!key.get(column)) {
        starts[column] = -1;
      } else if (!given.get(column)) {
        throw SqlState.NOT_NULL_VIOLATION.error(
            "it deletes a row, but lacks the key column \"%s\"".formatted(field(column).name()));
      }
    }
    given.set(0, starts.length);
  }

  private void writeField(int from, int to) {
    byte[] bytes = values.array();
    boolean isPlain = from < to;
    for (int at = from; at < to; at++) {
      isPlain &= bytes[at] != ',' && bytes[at] != '"' && bytes[at] != '\n' && bytes[at] != '\r';
    }
    if (isPlain) {
      csv.write(bytes, from, to - from);
      return;
    }
    csv.writeByte('"');
    for (int at = from; at < to; at++) {
      csv.writeByte(bytes[at]);
      if (bytes[at] == '"') {
        csv.writeByte('"');
      }
    }
    csv.writeByte('"');
  }

  private String columnList() {
    String list = lists.get(given);
    if (list == null) {
      list =
          Sql.identifiers(given.stream().mapToObj(it -> field(it).name()).toList())
              + (hasKey() ? OPERATION : "");
      lists.put((BitSet) given.clone(), list);
    }
    return list;
  }

  long keyHash(ConsumerRecord<?, ?> record) {
    long hash =
        !hasKey()
            ? record.offset()
            : hashed.isEmpty() && decimalKey.isEmpty() ? Line.UNREAD_KEY : HASH_SEED;
    for (int column : decimalKey) {
      if (!given.get(column) || starts[column] < 0) {
        return Line.ANY_KEY;
      }
      try {
        hash = hash * 1_000_003 + decimalHash(text(column), field(column).type());
      } catch (NumberFormatException e) {
        return Line.ANY_KEY;
      }
    }
    for (KeyColumn each : hashed) {
      if (given.get(each.column) && starts[each.column] >= 0) {
        each.parsed.truncate(0);
        each.format.parse(values.array(), starts[each.column], ends[each.column], each.parsed);
        hash =
            hash * 1_000_003
                + (each.parsed instanceof LongVector number
                    ? number.get(0)
                    : ((BytesVector) each.parsed).hash(0));
      } else {
        return Line.ANY_KEY;
      }
    }
    return hash;
  }

  /** The same for all spellings that the column stores as one number. */
  private static long decimalHash(String text, DataType type) {
    BigDecimal number = new BigDecimal(text.strip());
    if (Math.abs((long) number.scale()) > MOST_SCALE) {
      throw new NumberFormatException(text);
    }
    BigDecimal stored =
        type.precision() == 0 ? number : number.setScale(type.scale(), RoundingMode.HALF_UP);
    return stored.stripTrailingZeros().hashCode();
  }
}
