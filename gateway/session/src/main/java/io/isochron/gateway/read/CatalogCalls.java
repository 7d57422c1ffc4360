package io.isochron.gateway.read;

import static io.isochron.sql.statement.Statement.identifier;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Elements;
import io.isochron.executor.function.Functions;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgvalues.PgTypes;
import io.isochron.sql.CatalogFunction;
import io.isochron.sql.LockFunction;
import io.isochron.sql.SessionFunction;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.lex.TypeNames;
import io.isochron.sql.lex.UserTypes;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions of {@code pg_catalog}, for one statement. */
record CatalogCalls(SessionState session, Supplier<CatalogObjects> objects) {

  private static final Pattern OID = Pattern.compile("-?\\d{1,18}");

  /** How a name that stands for nothing is refused. */
  private static final Set<SqlState> NO_SUCH_NAME =
      Set.of(
          SqlState.INVALID_NAME,
          SqlState.NOT_SUPPORTED,
          SqlState.UNDEFINED_OBJECT,
          SqlState.UNDEFINED_SCHEMA,
          SqlState.UNDEFINED_TABLE);

  /** The first argument is not NULL. */
  @Nullable Object answer(CatalogFunction function, Rows in, int row) {
    String text =
        in.column(0) instanceof BytesVector texts ? new String(texts.get(row), UTF_8) : "";
    long oid = number(in, 0, row);
    return switch (function) {
      case REGCLASSIN, REGTYPEIN, REGNAMESPACEIN, REGROLEIN -> oidOf(function, text);
      case TO_REGCLASS -> oidIfAny(CatalogFunction.REGCLASSIN, text);
      case TO_REGTYPE -> oidIfAny(CatalogFunction.REGTYPEIN, text);
      case TO_REGNAMESPACE -> oidIfAny(CatalogFunction.REGNAMESPACEIN, text);
      case TO_REGROLE -> oidIfAny(CatalogFunction.REGROLEIN, text);
      case REGPROCIN -> text.matches("-|-?\\d+") ? noFunction(text) : function(text);
      case REGPROCEDUREIN -> noFunction(text);
      case SYS_FUNCTION_OID -> {
        String _ = noFunction(text);
        yield 0;
      }
      case SYS_OIDS -> oidsOf(in, row);
      case REGROLEOUT, REGCLASSOUT, REGTYPEOUT, REGNAMESPACEOUT -> nameOf(function, oid);
      case SYS_NAMES ->
          strings(in, row)
              .map(it -> namesOf(CatalogFunction.named(it.getLast()).orElse(function), text))
              .orElse(null);
      case QUOTE_IDENT -> identifier(text);
      case FORMAT_TYPE ->
          (in.column(1).isNull(row)
                  ? types().sqlName(oid)
                  : types().sqlName(oid, number(in, 1, row)))
              .orElse("???");
      case PG_TABLE_IS_VISIBLE ->
          objects
              .get()
              .find(oid)
              .map(it -> objects.get().isVisible(it.schema(), it.name()))
              .orElse(null);
      case PG_TYPE_IS_VISIBLE -> types().isVisible(oid);
      case PG_GET_USERBYID -> objects.get().roles().getOrDefault(oid, "unknown (OID=" + oid + ")");
      case PG_GET_EXPR -> text;
      case PG_GET_INDEXDEF ->
          objects
              .get()
              .find(oid)
              .map(
                  it ->
                      it.source() instanceof CatalogRelation.OfIndex index
                          ? texts().index(it, index, number(in, 1, row))
                          : null)
              .orElse(null);
      case PG_GET_CONSTRAINTDEF ->
          objects
              .get()
              .constraint(oid)
              .map(it -> texts().constraint(it.table(), it.rule()))
              .orElse(null);
      case PG_GET_VIEWDEF ->
          objects
              .get()
              .find(oid)
              .map(
                  it ->
                      it.source() instanceof CatalogRelation.OfView source
                          ? ViewText.of(source.view(), session, objects.get())
                          : null)
              .orElse(null);
      case OBJ_DESCRIPTION -> new Descriptions(objects.get()).of(oid);
      case COL_DESCRIPTION ->
          objects
              .get()
              .find(oid)
              .map(it -> new Descriptions(objects.get()).ofColumn(it, number(in, 1, row)))
              .orElse(null);
      case ACLDEFAULT ->
          Privileges.defaultList(text, objects.get().roles().getOrDefault(number(in, 1, row), ""));
      case HAS_TABLE_PRIVILEGE,
          HAS_SEQUENCE_PRIVILEGE,
          HAS_ANY_COLUMN_PRIVILEGE,
          HAS_COLUMN_PRIVILEGE,
          HAS_SCHEMA_PRIVILEGE,
          HAS_DATABASE_PRIVILEGE,
          PG_HAS_ROLE ->
          strings(in, row)
              .map(it -> new Privileges(objects.get(), session).has(function, it))
              .orElse(null);
      case PG_SIZE_PRETTY -> size(oid);
      case PG_GET_SERIAL_SEQUENCE ->
          VolatileCalls.serialSequence(
              session, text, new String(((BytesVector) in.column(1)).get(row), UTF_8));
      case PG_ENCODING_TO_CHAR -> "UTF8";
      case PG_RELATION_IS_PUBLISHABLE -> false;
      case PG_GET_RULEDEF,
          PG_GET_STATISTICSOBJDEF_COLUMNS,
          PG_PARTITION_ANCESTORS,
          PG_GET_TRIGGERDEF,
          PG_GET_PARTKEYDEF,
          OIDVECTORTYPES,
          PG_GET_FUNCTIONDEF,
          PG_GET_FUNCTION_RESULT,
          PG_GET_FUNCTION_ARGUMENTS,
          PG_GET_FUNCTION_IDENTITY_ARGUMENTS,
          PG_FUNCTION_IS_VISIBLE,
          PG_COLLATION_IS_VISIBLE,
          SHOBJ_DESCRIPTION,
          PG_DATABASE_SIZE,
          PG_RELATION_SIZE,
          PG_TOTAL_RELATION_SIZE,
          PG_INDEXES_SIZE,
          PG_TABLE_SIZE ->
          null;
    };
  }

  /** The oid of a name, or of its own digits. */
  private long oidOf(CatalogFunction input, String text) {
    if (text.matches("-|\\d{1,10}")) {
      return text.equals("-") ? 0 : Long.parseLong(text);
    }
    CatalogObjects all = objects.get();
    return switch (input) {
      case REGCLASSIN ->
          all.find(requireName(text))
              .orElseThrow(
                  () -> SqlState.UNDEFINED_TABLE.error("relation \"" + text + "\" does not exist"))
              .oid();
      case REGTYPEIN -> typeOid(text);
      case REGNAMESPACEIN ->
          Optional.ofNullable(all.schemas().get(requireBareName(text)))
              .orElseThrow(
                  () -> SqlState.UNDEFINED_SCHEMA.error("schema \"" + text + "\" does not exist"));
      case REGROLEIN -> all.roleOid(all.state().access().user(requireBareName(text)).name());
      default -> throw SqlState.INVALID_PARAMETER.error(input.sqlName() + " gives no oid");
    };
  }

  private @Nullable Long oidIfAny(CatalogFunction input, String text) {
    try {
      return oidOf(input, text);
    } catch (IsochronException e) {
      if (!NO_SUCH_NAME.contains(e.state())) {
        throw e;
      }
      return null;
    }
  }

  /** The text of an array that has the oid of each name. */
  private String oidsOf(Rows in, int row) {
    String named = new String(((BytesVector) in.column(1)).get(row), UTF_8);
    CatalogFunction input = CatalogFunction.named(named).orElse(CatalogFunction.SYS_OIDS);
    var names = (BytesVector) Elements.unpack(DataType.TEXT.array(), in.column(0), row);
    return IntStream.range(0, names.size())
        .mapToObj(
            i -> names.isNull(i) ? "NULL" : "" + oidOf(input, new String(names.get(i), UTF_8)))
        .collect(Collectors.joining(",", "{", "}"));
  }

  /** The name of no function. Any other value would need a function's oid or signature. */
  private static String noFunction(String text) {
    if (!text.matches("-|0+")) {
      throw SqlState.NOT_SUPPORTED.error(
          "functions have no oids or signatures in Isochron, so \"%s\" cannot be converted; use a function's name as a regproc"
              .formatted(text));
    }
    return "-";
  }

  private String nameOf(CatalogFunction output, long oid) {
    CatalogObjects all = objects.get();
    Optional<String> name =
        switch (output) {
          case REGCLASSOUT -> all.find(oid).map(it -> all.sqlName(it.schema(), it.name()));
          case REGTYPEOUT -> types().sqlName(oid);
          case REGNAMESPACEOUT -> all.schemaName(oid).map(Statement::identifier);
          case REGROLEOUT -> Optional.ofNullable(all.roles().get(oid)).map(Statement::identifier);
          default -> Optional.empty();
        };
    return oid == 0 ? "-" : name.orElse(Long.toString(oid));
  }

  /** The text of an array of oids, with the name of each in its place. */
  private String namesOf(CatalogFunction output, String array) {
    return OID.matcher(array)
        .replaceAll(
            it -> {
              String name = nameOf(output, Long.parseLong(it.group()));
              return Matcher.quoteReplacement(
                  '"' + name.replace("\\", "\\\\").replace("\"", "\\\"") + '"');
            });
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

  /** In a string, a keyword is a name too. */
  private static Optional<TableName> nameIn(String text) {
    try {
      return Optional.of(VolatileCalls.nameIn(text));
    } catch (IsochronException e) {
      if (e.state() != SqlState.SYNTAX_ERROR) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static TableName requireName(String text) {
    return nameIn(text).orElseThrow(() -> SqlState.INVALID_NAME.error("invalid name syntax"));
  }

  private static String requireBareName(String text) {
    TableName name = requireName(text);
    if (name.schema() != null) {
      throw SqlState.INVALID_NAME.error("invalid name syntax");
    }
    return name.name();
  }

  private String function(String text) {
    TableName written = requireName(text);
    String name = written.name();
    boolean isKnown =
        Functions.has(name)
            || SessionFunction.named(name).isPresent()
            || VolatileFunction.named(name).isPresent()
            || CatalogFunction.named(name).isPresent()
            || LockFunction.named(name).isPresent()
            || CatalogTypes.convertsValues(name);
    if (!isKnown || written.schema() != null && !written.schema().equals("pg_catalog")) {
      throw SqlState.UNDEFINED_FUNCTION.error("function \"" + text + "\" does not exist");
    }
    return name;
  }

  private DefinitionTexts texts() {
    return new DefinitionTexts(objects.get());
  }

  /** Arguments that are all text, unless one is NULL. */
  private static Optional<List<String>> strings(Rows in, int row) {
    return Stream.of(in.columns()).anyMatch(it -> it.isNull(row))
        ? Optional.empty()
        : Optional.of(
            Stream.of(in.columns())
                .map(it -> new String(((BytesVector) it).get(row), UTF_8))
                .toList());
  }

  static <T> T parse(String text, Function<Tokens, T> reader) {
    Tokens tokens = new Source(text, 0).tokens();
    T read = reader.apply(tokens);
    tokens.expect(Token.Kind.END);
    return read;
  }

  private CatalogTypes types() {
    return new CatalogTypes(objects.get());
  }

  private int typeOid(String name) {
    UserTypes own = session.searchPath().types(objects.get().state());
    return PgTypes.oid(parse(name, tokens -> TypeNames.read(tokens.knowing(own))));
  }
}
