package io.isochron.gateway.read;

import static io.isochron.sql.statement.Statement.identifier;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.read.CatalogObjects.Entry;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgvalues.PgTypes;
import io.isochron.sql.CatalogFunction;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.lex.TypeNames;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statements;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The functions of {@code pg_catalog}, for one statement. */
record CatalogCalls(SessionState session, Supplier<CatalogObjects> objects) {

  /** The first argument is not NULL. */
  @Nullable Object answer(CatalogFunction function, Rows in, int row) {
    String text =
        in.column(0) instanceof BytesVector texts ? new String(texts.get(row), UTF_8) : "";
    long oid = number(in, 0, row);
    return switch (function) {
      case REGCLASSIN ->
          relation(text)
              .orElseThrow(
                  () -> SqlState.UNDEFINED_TABLE.error("relation \"" + text + "\" does not exist"));
      case TO_REGCLASS -> relation(text).orElse(null);

      case TO_REGTYPE ->
          PgTypes.ALL.stream()
              .filter(
                  it ->
                      text.equals(PgTypes.name(it))
                          || text.equals(it.toString())
                          || it.equals(TypeNames.plain(text)))
              .findFirst()
              .map(PgTypes::oid)
              .orElse(null);
      case REGTYPEIN -> PgTypes.oid(parse(text, TypeNames::read));
      case REGNAMESPACEIN ->
          Optional.ofNullable(objects.get().schemas().get(parse(text, Tokens::name)))
              .orElseThrow(
                  () -> SqlState.UNDEFINED_OBJECT.error("schema \"" + text + "\" does not exist"));
      case REGCLASSOUT ->
          objects.get().find(oid).map(objects.get()::sqlName).orElse(Long.toString(oid));
      case REGTYPEOUT -> typeName(oid, -1).orElse(Long.toString(oid));
      case REGNAMESPACEOUT ->
          objects.get().schemas().entrySet().stream()
              .filter(it -> it.getValue() == oid)
              .map(Map.Entry::getKey)
              .findAny()
              .orElse(Long.toString(oid));
      case QUOTE_IDENT -> identifier(text);
      case FORMAT_TYPE ->
          typeName(oid, in.column(1).isNull(row) ? -1 : number(in, 1, row)).orElse("???");
      case PG_TABLE_IS_VISIBLE ->
          objects.get().find(oid).map(objects.get()::isVisible).orElse(null);
      case PG_TYPE_IS_VISIBLE -> true;
      case PG_GET_USERBYID -> objects.get().roleName(oid).orElse("unknown (OID=" + oid + ")");
      case PG_GET_EXPR -> text;
      case PG_GET_INDEXDEF ->
          ofKind("i", oid).map(it -> index(it, number(in, 1, row))).orElse(null);
      case PG_GET_CONSTRAINTDEF ->
          ofKind("i", oid)
              .filter(Entry::isPrimaryKey)
              .map(it -> "PRIMARY KEY " + columnList(it))
              .orElse(null);
      case PG_GET_VIEWDEF ->
          ofKind("v", oid).map(Entry::definition).map(it -> " " + it + ";").orElse(null);
      case PG_SIZE_PRETTY -> size(oid);
      case PG_GET_SERIAL_SEQUENCE ->
          VolatileCalls.serialSequence(
              session, text, new String(((BytesVector) in.column(1)).get(row), UTF_8));
      case PG_ENCODING_TO_CHAR -> "UTF8";
      case PG_RELATION_IS_PUBLISHABLE -> false;
      case PG_GET_RULEDEF,
          PG_GET_STATISTICSOBJDEF_COLUMNS,
          OBJ_DESCRIPTION,
          COL_DESCRIPTION,
          PG_TABLE_SIZE ->
          null;
    };
  }

  /** 0 if the argument is left out, NULL or no number. */
  private static long number(Rows in, int column, int row) {
    return column < in.width()
            && in.column(column) instanceof LongVector numbers
            && !numbers.isNull(row)
        ? numbers.get(row)
        : 0;
  }

  private static String size(long bytes) {
    List<String> units = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
    double size = (double) bytes;
    int unit = 0;
    for (; Math.round(Math.abs(size)) >= 10 * 1024; unit++) {
      size /= 1024;
    }
    return Math.round(size) + " " + units.get(unit);
  }

  private Optional<Long> relation(String name) {
    return objects.get().find(parse(name, Statements::tableName)).map(Entry::oid);
  }

  private Optional<Entry> ofKind(String kind, long oid) {
    return objects.get().find(oid).filter(it -> it.kind().equals(kind));
  }

  private static <T> T parse(String text, Function<Tokens, T> reader) {
    Tokens tokens = new Source(text, 0).tokens();
    T read = reader.apply(tokens);
    tokens.expect(Token.Kind.END);
    return read;
  }

  private static Optional<String> typeName(long oid, long modifier) {
    return Optional.ofNullable(PgTypes.fromOid((int) oid, (int) modifier)).map(DataType::toString);
  }

  /** One column's name, or for column 0 the whole statement. */
  private static String index(Entry index, long column) {
    if (column == 0) {
      return "CREATE %sINDEX %s ON %s.%s USING btree %s"
          .formatted(
              index.isPrimaryKey() ? "UNIQUE " : "",
              identifier(index.name()),
              identifier(index.schema()),
              identifier(requireNonNull(index.definition())),
              columnList(index));
    }
    return column < 0 || column > index.columns().size()
        ? ""
        : identifier(index.columns().get((int) column - 1).name());
  }

  private static String columnList(Entry index) {
    return index.columns().stream()
        .map(it -> identifier(it.name()))
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
