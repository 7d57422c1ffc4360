package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The values that a file's {@link Partition} gives to each of its rows. A column that the file
 * lacks is added after its own, and one that it has must agree.
 */
final class FolderColumns {
  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

  /**
   * @param text as COPY reads it
   * @param value one row
   */
  record Column(String folder, Field field, @Nullable String text, Vector value) {}

  private final Source source;
  private final Dialect dialect;
  private final List<String> stored;
  private final List<Column> added = new ArrayList<>();
  private final List<Column> repeated = new ArrayList<>();

  /**
   * @param stored the columns that are loaded from the file itself
   */
  FolderColumns(
      Source source,
      TableColumns table,
      List<String> stored,
      Dialect dialect,
      Consumer<String> notes) {
    this.source = source;
    this.dialect = dialect;
    this.stored = stored;
    List<String> unknown = new ArrayList<>();
    for (String folder : folders(source, dialect)) {
      Field field = fieldOf(folder, source, table);
      if (field == null) {
        unknown.add(folder);
      } else {
        add(column(folder, field));
      }
    }
    for (String folder : unknown) {
      // The folder may be meant for one of the columns that would get no value.
      if (!columns().containsAll(TableColumns.names(table.fields()))) {
        throw refusal(folder, "table \"%s\" has no such column".formatted(table.table()));
      }
      notes.accept(
          "the folders %s=... name no column, and are passed over"
              .formatted(Partition.name(folder)));
    }
  }

  private static List<String> folders(Source source, Dialect dialect) {
    List<String> folders = new ArrayList<>();
    for (String folder : source.partition().folders()) {
      if (!dialect.ignoredFolders().contains(Partition.name(folder))) {
        folders.add(folder);
      }
    }
    return folders;
  }

  private static @Nullable Field fieldOf(String folder, Source source, TableColumns table) {
    try {
      return table.find(Partition.unescape(Partition.name(folder)));
    } catch (IsochronException e) {
      throw e.state().error(source.at("folder " + folder, "", e.getMessage()), e);
    }
  }

  /** The columns that are left for the file itself to hold. */
  static TableColumns others(Source source, TableColumns table, Dialect dialect) {
    List<Field> fields = new ArrayList<>(table.fields());
    for (String folder : folders(source, dialect)) {
      fields.remove(fieldOf(folder, source, table));
    }
    return new TableColumns(table.table(), fields);
  }

  private void add(Column column) {
    for (Column outer : added) {
      if (outer.field.equals(column.field)) {
        if (!holds(outer, column.text)) {
          throw refusal(column.folder, "it contradicts the folder " + outer.folder);
        }
        return;
      }
    }
    (stored.contains(column.field.name()) ? repeated : added).add(column);
  }

  private Column column(String folder, Field field) {
    try {
      String text = text(Partition.unescape(Partition.value(folder)), field);
      return new Column(folder, field, text, parse(text, field));
    } catch (IsochronException e) {
      throw e.state().error(source.at("folder " + folder, field.name(), e.getMessage()), e);
    }
  }

  private @Nullable String text(String value, Field field) {
    if (value.equals(HIVE_NULL)
        || value.equals(dialect.nullText())
        || value.isEmpty() && !TableColumns.isText(field)) {
      return null;
    }
    if (value.equals("NULL") && !dialect.asWritten()) {
      throw SqlState.INVALID_TEXT.error(
          "DuckDB names the folder so for NULL, and Spark for the word; use --null NULL, or "
              + Lookalikes.WAY_OUT);
    }
    if (value.indexOf('\uFFFD') >= 0) {
      throw SqlState.INVALID_UTF8.error("the name is not in UTF-8; give the folder another");
    }
    return TableColumns.isMoment(field)
        ? Dates.tidy(value, field.type().kind(), dialect, () -> null)
        : value;
  }

  private Vector parse(@Nullable String text, Field field) {
    Vector value = typeOf(field).newVector(1);
    if (text == null) {
      value.appendNull();
    } else {
      byte[] bytes = text.getBytes(UTF_8);
      formatOf(field).parse(bytes, 0, bytes.length, value);
    }
    return value;
  }

  /** Only a gateway can read the values of a column that cannot be packed. */
  private static DataType typeOf(Field field) {
    return field.canBePacked() ? field.type() : DataType.TEXT;
  }

  private ValueFormat formatOf(Field field) {
    return ValueFormats.text(typeOf(field), dialect.zone());
  }

  private boolean holds(Column column, @Nullable String text) {
    if (text == null || column.text == null) {
      // Spark and Hive keep empty text in the folder for NULL.
      return column.text == null && (text == null || text.isEmpty());
    }
    try {
      return spelling(parse(text, column.field), column.field)
          .equals(spelling(column.value, column.field));
    } catch (IsochronException _) {
      return false; // What is no value of the column is not the folder's.
    }
  }

  private String spelling(Vector value, Field field) {
    ByteSink out = new ByteSink();
    formatOf(field).write(value, 0, out);
    return new String(out.array(), 0, out.size(), UTF_8);
  }

  private IsochronException refusal(String folder, String problem) {
    return SqlState.BAD_COPY_FORMAT.error(
        source.at("folder " + folder, "", problem + wayOut(folder)));
  }

  private static String wayOut(String folder) {
    return "; to pass over such folders, use --ignore-folders " + Partition.name(folder);
  }

  boolean isEmpty() {
    return added.isEmpty() && repeated.isEmpty();
  }

  /** Null if the rows have to be looked at, or sent as text. */
  @Nullable List<Column> packed() {
    return repeated.isEmpty() && added.stream().allMatch(it -> it.field.canBePacked())
        ? added
        : null;
  }

  /** The file's own, and then those that are added. */
  List<String> columns() {
    List<String> names = new ArrayList<>(stored);
    added.forEach(column -> names.add(column.field.name()));
    return names;
  }

  /** The piece for rows of the file's own columns. */
  Piece piece(Function<LongConsumer, Rows> opener) {
    return new RowPiece(
        source,
        Piece.Form.text(columns()),
        isEmpty() ? opener : progress -> new WholeRows(opener.apply(progress)));
  }

  private final class WholeRows implements Rows {
    private final Rows own;
    private final @Nullable String[] values = new String[stored.size() + added.size()];

    /** For each repeated column, the last text that was found to agree. */
    private final @Nullable String[] agreed = new String[repeated.size()];

    WholeRows(Rows own) {
      this.own = own;
      for (int i = 0; i < added.size(); i++) {
        values[stored.size() + i] = added.get(i).text;
      }
      for (int i = 0; i < agreed.length; i++) {
        agreed[i] = repeated.get(i).text;
      }
    }

    @Override
    public @Nullable String @Nullable [] next() {
      @Nullable String[] row = own.next();
      if (row == null) {
        return null;
      }
      for (int i = 0; i < agreed.length; i++) {
        Column column = repeated.get(i);
        String text = row[stored.indexOf(column.field.name())];
        if (!Objects.equals(text, agreed[i]) && !holds(column, text)) {
          throw SqlState.BAD_COPY_FORMAT.error(
              source.at(
                  place(),
                  column.field.name(),
                  "the value contradicts the folder " + column.folder + wayOut(column.folder)));
        }
        agreed[i] = text;
      }
      System.arraycopy(row, 0, values, 0, row.length);
      return values;
    }

    @Override
    public String place() {
      return own.place();
    }

    @Override
    public long digest() {
      return own.digest();
    }

    @Override
    public void close() {
      own.close();
    }
  }
}
