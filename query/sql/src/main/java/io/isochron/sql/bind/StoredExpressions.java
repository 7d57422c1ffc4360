package io.isochron.sql.bind;

import static java.util.Objects.requireNonNullElse;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.core.schema.StoredExpression;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.sql.Tables;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.lex.RelationStrings;
import io.isochron.sql.lex.Renaming;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.lex.UserTypes;
import io.isochron.sql.statement.Source;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;

/** Binds the expressions in a table's definition: its defaults and its conditions. */
public final class StoredExpressions {
  private static final String OPENING = "select (";

  private StoredExpressions() {}

  /**
   * Checks a default, and gives it as it is kept.
   *
   * @param sequences gives the id of the sequence that a literal names
   * @param exists whether a literal names one. Only that of a {@code nextval} has to, since an
   *     earlier release's dump may have any other ahead of its sequence
   */
  public static StoredExpression defineDefault(
      Source source,
      Column column,
      ZoneId usual,
      ToIntFunction<String> sequences,
      Predicate<String> exists,
      UserTypes types) {
    requirePlain(source, "DEFAULT expression");
    ZoneId zone = requireNonNullElse(source.zone(), usual);
    Map<String, Integer> ids = new TreeMap<>();
    RelationStrings strings = RelationStrings.in(source.text());
    List<Token> drawn = strings.givenTo("nextval");
    strings.ofDefault().stream()
        .filter(it -> drawn.contains(it) || exists.test(it.text()))
        .forEach(it -> ids.put(it.text(), sequences.applyAsInt(it.text())));
    Map<String, DataType> named = new TreeMap<>();
    StoredExpression stored =
        new StoredExpression(source.text(), zone.getId(), Map.of(), ids, named);
    try {
      var _ = value(stored, column, alone(zone, named, types));
    } catch (IsochronException e) {
      throw e.state() == SqlState.UNDEFINED_COLUMN
          ? SqlState.NOT_SUPPORTED.error("cannot use column reference in DEFAULT expression", e)
          : e;
    }
    return stored;
  }

  /** Checks a condition on a table's rows, and gives it as it is kept. */
  public static StoredExpression defineCondition(
      Source source, String table, Schema schema, ZoneId usual, UserTypes types) {
    requirePlain(source, "a constraint or an index");
    ZoneId zone = requireNonNullElse(source.zone(), usual);
    String text = unqualified(source.text(), table);
    Map<String, DataType> named = new TreeMap<>();
    Binding binding = alone(zone, named, types);
    FromBinder.From rows = rows(schema.visibleColumns(), binding);
    binding.uses().watch(new Tables.Stored(0, table, schema), rows.columns());
    var _ = Exprs.condition(bind(text, rows, "check constraints", binding), "CHECK");
    Map<String, Integer> ids = new TreeMap<>();
    binding
        .uses()
        .byTable()
        .getOrDefault(table, List.of())
        .forEach(id -> ids.put(schema.column(id).name(), id));
    return new StoredExpression(text, zone.getId(), ids, Map.of(), named);
  }

  /** The USING of a change of type, over a table's columns in their order. */
  public static Expr conversion(
      Source source, String table, Schema schema, ZoneId zone, UserTypes types) {
    requirePlain(source, "transform expression");
    Binding binding = alone(zone, new TreeMap<>(), types);
    return bind(
        unqualified(source.text(), table),
        rows(schema.visibleColumns(), binding),
        "transform expressions",
        binding);
  }

  /** A condition over the columns that it reads, in the order in which it lists them. */
  public static Expr condition(StoredExpression stored, List<DataType> types) {
    return condition(stored, types, alone(stored));
  }

  private static Expr condition(StoredExpression stored, List<DataType> types, Binding binding) {
    List<Column> columns = new ArrayList<>();
    stored
        .columns()
        .forEach(
            (name, id) ->
                columns.add(new Column(id, name, types.get(columns.size()), false, null)));
    return Exprs.condition(
        bind(stored.text(), rows(columns, binding), "check constraints", binding), "CHECK");
  }

  /** A default, as a value of its column. */
  public static Expr value(StoredExpression stored, Column column) {
    return value(stored, column, alone(stored));
  }

  /** What a column takes if a statement leaves it out, or gives it DEFAULT. */
  static Expr defaultOf(Column column, Schema schema, Binding binding) {
    ComputedDefault computed = schema.defaults().get(column.id());
    return computed == null
        ? Constants.assign(Exprs.untyped(column.defaultValue()), column)
        : binding.inStored(
            computed.expression(), () -> value(computed.expression(), column, binding));
  }

  private static Expr value(StoredExpression stored, Column column, Binding binding) {
    String text =
        replaced(
            stored.text(),
            RelationStrings.in(stored.text()).ofDefault().stream()
                .filter(it -> stored.sequences().containsKey(it.text()))
                .toList(),
            it -> "'" + VolatileFunction.BY_ID + stored.sequences().get(it.text()) + "'");
    ExprBinder binder = binder(text, rows(List.of(), binding), "DEFAULT expressions", binding);
    SqlNode node = expressionOf(binder);
    return Constants.assign(binder.bind(node), column);
  }

  /** The strings that name relations, less those whose sequences it keeps by id. */
  public static List<Token> namesIn(StoredExpression stored) {
    if (!RelationStrings.mayBeIn(stored.text())) {
      return List.of();
    }
    RelationStrings strings = RelationStrings.in(stored.text());
    List<Token> ofCalls = strings.ofDefault();
    return strings.all().stream()
        .filter(it -> !ofCalls.contains(it) || !stored.sequences().containsKey(it.text()))
        .toList();
  }

  /** The same expression, with other contents in some of its {@link #namesIn}. */
  public static StoredExpression withNames(
      StoredExpression stored, Function<String, Optional<String>> names) {
    List<Token> strings = namesIn(stored);
    return strings.isEmpty()
        ? stored
        : new StoredExpression(
            Renaming.ofRegclasses(stored.text(), strings, names),
            stored.zone(),
            stored.columns(),
            stored.sequences(),
            stored.types());
  }

  /** A condition whose text means the same in any time zone. */
  public static StoredExpression withOffsets(StoredExpression stored, Schema schema) {
    List<DataType> types =
        stored.columns().values().stream().map(id -> schema.column(id).type()).toList();
    return withOffsets(stored, () -> condition(stored, types));
  }

  /** The same for a default. */
  public static StoredExpression withOffsets(StoredExpression stored, Column column) {
    return withOffsets(stored, () -> value(stored, column));
  }

  private static StoredExpression withOffsets(StoredExpression stored, Runnable binding) {
    return new StoredExpression(
        TimeOffsets.addTo(stored.text(), stored.zone(), OPENING.length(), binding),
        stored.zone(),
        stored.columns(),
        stored.sequences(),
        stored.types());
  }

  /** Tells the offsets in a condition's text at which it names a column of its table. */
  public static IntPredicate columnPlaces(StoredExpression stored, Schema schema) {
    if (stored.columns().isEmpty()) {
      return _ -> false;
    }
    Binding binding = alone(stored);
    var _ =
        condition(
            stored,
            stored.columns().values().stream().map(id -> schema.column(id).type()).toList(),
            binding);
    return offset -> binding.uses().isNamedAt(OPENING.length() + offset);
  }

  private static Binding alone(StoredExpression stored) {
    return alone(ZoneId.of(stored.zone()), new TreeMap<>(stored.types()), UserTypes.NONE);
  }

  /** A binding with no tables. It finds a type among the named ones, or else adds it to those. */
  private static Binding alone(ZoneId zone, Map<String, DataType> named, UserTypes others) {
    Tables none =
        _ -> {
          throw new IllegalStateException("a stored expression reads no table");
        };
    return new Binding(none, new ParameterTypes(List.of(), false), zone)
        .knowing(path -> named.computeIfAbsent(String.join(".", path), _ -> others.find(path)));
  }

  /** In a new binding, the columns are numbered from 0. */
  private static FromBinder.From rows(List<Column> columns, Binding binding) {
    return FromBinder.of("", Changes.given("rows", columns, binding));
  }

  private static Expr bind(String text, FromBinder.From rows, String clause, Binding binding) {
    ExprBinder binder = binder(text, rows, clause, binding);
    return binder.bind(expressionOf(binder));
  }

  private static ExprBinder binder(
      String text, FromBinder.From rows, String clause, Binding binding) {
    QueryBinder queries =
        new QueryBinder(binding, binding.parse(new Source(OPENING + text + ")", 0).tokens()));
    return new ExprBinder(queries, Scope.EMPTY.inner(rows.ranges(), rows.columns()), clause);
  }

  private static SqlNode expressionOf(ExprBinder binder) {
    return ((SqlSelect) binder.queries.syntax.root()).getSelectList().getFirst();
  }

  private static void requirePlain(Source source, String place) {
    for (Tokens tokens = source.tokens(); !tokens.atEnd(); tokens.next()) {
      if (tokens.at("select") || tokens.at("table") || tokens.at("values", "(")) {
        throw tokens.error(SqlState.NOT_SUPPORTED, "cannot use subquery in " + place);
      } else if (tokens.peek().kind() == Token.Kind.PARAMETER) {
        throw tokens.error(
            SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + tokens.peek().text());
      }
    }
  }

  /** Without the table's name before those of its columns, since that name may change. */
  private static String unqualified(String text, String table) {
    List<Token> prefixes = new ArrayList<>();
    for (Tokens tokens = new Source(text, 0).tokens(); !tokens.atEnd(); ) {
      Token token = tokens.next();
      if (token.isName() && token.text().equals(table) && tokens.at(".")) {
        prefixes.addAll(List.of(token, tokens.next()));
      }
    }
    return replaced(text, prefixes, _ -> "");
  }

  private static String replaced(String text, List<Token> tokens, Function<Token, String> by) {
    StringBuilder changed = new StringBuilder(text);
    tokens.reversed().forEach(it -> changed.replace(it.start(), it.end(), by.apply(it)));
    return changed.toString();
  }
}
