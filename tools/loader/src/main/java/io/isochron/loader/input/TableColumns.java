package io.isochron.loader.input;

import static java.util.Objects.requireNonNull;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a file may name.
 *
 * @param takesNullRows whether it is known that all may be NULL
 */
public record TableColumns(String table, List<Field> fields, boolean takesNullRows) {
  public static final Field OPERATION = new Field("sys_op", DataType.INTEGER);

  public TableColumns(String table, List<Field> fields) {
    this(table, fields, false);
  }

  /** The column with exactly this name, or else the only one that differs in case or blanks. */
  @Nullable Field find(String name) {
    for (Field field : fields) {
      if (field.name().equals(name)) {
        return field;
      }
    }
    String wanted = fold(name);
    List<Field> alike = new ArrayList<>();
    for (Field field : fields) {
      if (fold(field.name()).equals(wanted)) {
        alike.add(field);
      }
    }
    return alike.size() == 1
        ? alike.getFirst()
        : wanted.equals(OPERATION.name()) ? OPERATION : null;
  }

  /** The columns of a piece, in its order. */
  List<Field> fieldsOf(Piece.Form form) {
    return form.columns().stream().map(name -> requireNonNull(find(name))).toList();
  }

  static String fold(String name) {
    return Cells.strip(name).toLowerCase(Locale.ROOT).replace(' ', '_').replace('-', '_');
  }

  /**
   * The column for each of a file's names, or null for one that is blank or {@code -}.
   *
   * @param refusal makes the error for a name, from it and the problem
   */
  List<@Nullable Field> resolve(
      List<String> names, BiFunction<String, String, IsochronException> refusal) {
    List<@Nullable Field> resolved = new ArrayList<>();
    for (String name : names) {
      Field field = find(name);
      if (field == null && !Cells.strip(name).isEmpty() && !name.equals("-")) {
        throw refusal.apply(
            name,
            "table \"%s\" has no such column; name the file's columns with --columns, using - for one to leave out"
                .formatted(table));
      }
      if (field != null && names(resolved).contains(field.name())) {
        throw refusal.apply(
            name,
            "it is named twice; name the file's columns with --columns, using - for one to leave out");
      }
      resolved.add(field);
    }
    if (names(resolved).isEmpty()) {
      throw refusal.apply("", "no column is left to load; name them with --columns");
    }
    return resolved;
  }

  public static List<String> names(List<? extends @Nullable Field> fields) {
    List<String> names = new ArrayList<>();
    for (Field field : fields) {
      if (field != null) {
        names.add(field.name());
      }
    }
    return names;
  }

  static boolean isWhole(Field field) {
    return switch (field.type().kind()) {
      case SMALLINT, INTEGER, BIGINT -> true;
      default -> false;
    };
  }

  static boolean isNumber(Field field) {
    return isWhole(field)
        || field.type().kind() == DataType.Kind.DECIMAL
        || field.type().kind() == DataType.Kind.DOUBLE;
  }

  static boolean isMoment(Field field) {
    return switch (field.type().kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      default -> false;
    };
  }

  static boolean isText(Field field) {
    return field.type().kind() == DataType.Kind.TEXT
        || field.type().kind() == DataType.Kind.VARCHAR
        || field.type().kind() == DataType.Kind.CHAR;
  }

  static boolean isJson(Field field) {
    return field.type().equals(DataType.JSON) || field.type().equals(DataType.JSONB);
  }
}
