package io.isochron.sql.bind;

import static io.isochron.sql.statement.Statement.identifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.isochron.core.schema.Column;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.sql.Tables;
import io.isochron.sql.bind.NamePlaces.Item;
import io.isochron.sql.bind.NamePlaces.Star;
import io.isochron.sql.bind.Scope.Field;
import io.isochron.sql.bind.Scope.Range;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.TokenEdits;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Rewrites a view's query so that, read afresh, it means what it does in the view.
 *
 * <p>Each relation gets its present name. If it has changed, an alias gives it and its columns the
 * names that the rest of the query uses, and keeps its new columns from taking any. A star that
 * would give new columns is spelt out.
 */
public final class Restatement {
  /** How the reader of the text names relations. */
  public interface Naming {
    /** The present name, with its schema if that can be needed. */
    TableName nameOf(Tables.Relation relation, TableName written);

    /** Whether such a name can do without its schema. */
    boolean isVisible(TableName name);
  }

  private final NamePlaces places;
  private final TokenEdits text;
  private final Naming naming;

  /** Every name to which the query may give a meaning. */
  private final Set<String> taken = new HashSet<>();

  /** The aliases that are added, by the offsets of their items. */
  private final Map<Integer, String> aliases = new HashMap<>();

  private Restatement(String query, NamePlaces places, Naming naming) {
    this.places = places;
    this.naming = naming;
    text = new TokenEdits(query);
    text.tokens().forEach(it -> taken.add(it.text()));
    places.stars.values().forEach(star -> star.columns().forEach(it -> taken.add(it.name())));
  }

  /** The query, with columns of the view's names. Fails as a read of the view would. */
  public static String of(Tables.View view, Tables tables, Naming naming) {
    NamePlaces places = new NamePlaces();
    Binding binding = new Binding(tables, new ParameterTypes(List.of(), false), ZoneOffset.UTC);
    binding.notePlaces(view.name(), places);
    Tables.View bare =
        new Tables.View(
            view.name(), view.query(), List.of(), view.seen(), false, view.zone(), false);
    List<String> given = Views.bind(bare, binding).names();
    List<String> wanted = view.columns().stream().map(Column::name).toList();
    String query = new Restatement(view.query(), places, naming).rewrite();
    return given.equals(wanted) ? query : "SELECT * FROM (" + query + ") q" + list(wanted);
  }

  private String rewrite() {
    places.items.forEach(this::rewrite);
    places.qualifiers.forEach(
        (offset, qualifier) -> {
          String alias = aliases.get(qualifier.item());
          if (alias != null) {
            int first = text.indexAt(offset);
            text.replace(first, first + 2 * (qualifier.parts() - 1), identifier(alias));
          }
        });
    places.stars.forEach(
        (offset, star) -> {
          if (star.ranges().stream().anyMatch(this::hasOtherColumns)) {
            int first = text.indexAt(offset);
            text.replace(first, text.endOfPath(first), spelt(star));
          }
        });
    return text.toString();
  }

  private void rewrite(int offset, Item item) {
    int first = text.indexAt(offset);
    int last = text.endOfPath(first);
    TableName written = item.found().reference().name();
    TableName now = naming.nameOf(item.found().relation(), written);
    boolean isRenamed = !now.name().equals(written.name());
    if (isRenamed || written.schema() == null && !naming.isVisible(now)) {
      // A WITH query may have the new name.
      boolean isBare =
          written.schema() == null && naming.isVisible(now) && !taken.contains(now.name());
      String name =
          isBare ? identifier(now.name()) : path(requireNonNull(now.schema()), now.name());
      boolean isString = text.tokens().get(first).kind() == Token.Kind.STRING;
      text.replace(first, last, isString ? "'" + name.replace("'", "''") + "'" : name);
    }

    List<String> columns = columnAliases(item);
    boolean isWhole = text.is(first - 1, "table");
    boolean needsSelect = isWhole && (!columns.isEmpty() || hasOtherColumns(item.range()));
    int end = text.is(last + 1, "for") && text.is(last + 3, "all") ? last + 3 : last;
    if (item.hasAlias()) {
      int alias = text.is(end + 1, "as") ? end + 2 : end + 1;
      if (item.found().reference().isLatest()) {
        relist(alias, columns);
      }
    } else if (isWhole ? needsSelect : isRenamed || !columns.isEmpty()) {
      String alias = needsSchema(offset, item) ? unused(written.name()) : written.name();
      aliases.put(offset, alias);
      text.append(end, " AS " + identifier(alias) + list(columns));
    }
    if (needsSelect) {
      Star all = new Star(List.of(item.range()), item.range().columns());
      text.replace(first - 1, first - 1, "SELECT " + spelt(all) + " FROM");
    }
  }

  /** Gives an alias that was written another list of columns. */
  private void relist(int alias, List<String> columns) {
    int last = alias;
    while (text.is(alias + 1, "(") && !text.is(last, ")")) {
      last++;
    }
    if (last > alias || !columns.isEmpty()) {
      text.replace(alias, last, identifier(text.tokens().get(alias).text()) + list(columns));
    }
  }

  /** What today's columns must be called, up to the last whose own name will not do. */
  private List<String> columnAliases(Item item) {
    Map<Expr.Input, String> known = new HashMap<>();
    item.range().columns().forEach(it -> known.put(it.column(), it.name()));
    List<Field> now = item.found().columns();
    List<Field> then = item.range().columns();
    List<String> names = new ArrayList<>();
    int needed = 0;
    for (int i = 0; i < now.size(); i++) {
      Field column = now.get(i);
      // Two columns of a view can be one value, so the position comes first.
      String name =
          i < then.size() && then.get(i).column().equals(column.column())
              ? then.get(i).name()
              : item.found().relation() instanceof Tables.Stored
                  ? known.get(column.column())
                  : null;
      if (name == null) {
        boolean mayBeMeant =
            taken.contains(column.name())
                || taken.contains("natural")
                || known.containsValue(column.name());
        name = mayBeMeant ? unused(column.name()) : column.name();
      }
      names.add(name);
      needed = name.equals(column.name()) ? needed : i + 1;
    }
    return names.subList(0, needed);
  }

  /** Whether only its schema, which an alias cannot have, may tell an item from another. */
  private boolean needsSchema(int offset, Item item) {
    return places.qualifiers.values().stream().anyMatch(it -> it.item() == offset && it.parts() > 1)
        || places.items.values().stream()
            .map(Item::range)
            .anyMatch(it -> it.name().equals(item.range().name()) && !it.clashesWith(item.range()));
  }

  private String unused(String like) {
    // Short enough that the number is never cut off.
    String stem = like.length() > 15 ? "other" : like;
    for (int number = 1; ; number++) {
      String name = stem + "_" + number;
      if (places.items.values().stream()
              .flatMap(it -> Stream.concat(it.found().columns().stream(), it.range().all()))
              .noneMatch(it -> it.name().equals(name))
          && taken.add(name)) {
        return name;
      }
    }
  }

  private boolean hasOtherColumns(Range range) {
    Integer offset = places.offsets.get(range);
    Item item = offset == null ? null : places.items.get(offset);
    return item != null && !values(item.range().columns()).equals(values(item.found().columns()));
  }

  private static List<Expr.Input> values(List<Field> columns) {
    return columns.stream().map(Field::column).toList();
  }

  private String spelt(Star star) {
    List<String> parts = new ArrayList<>();
    for (List<Field> rest = star.columns(); !rest.isEmpty(); ) {
      Field next = rest.getFirst();
      Range range =
          rangeOf(next.column(), star)
              .filter(it -> !it.name().isEmpty() || repeatsName(star, it))
              .orElse(null);
      int count = 1;
      if (range == null) {
        String name = identifier(next.name());
        parts.add(isRepeated(next, star) ? spelt(next.column(), star) + " AS " + name : name);
      } else if (hasOtherColumns(range) || Collections.indexOfSubList(rest, range.columns()) != 0) {
        parts.add(qualifier(range) + "." + identifier(next.name()));
      } else {
        parts.add(qualifier(range) + ".*");
        count = range.columns().size();
      }
      rest = rest.subList(count, rest.size());
    }
    return String.join(", ", parts);
  }

  /** A column in terms that no other of its name can be meant by. */
  private String spelt(Expr.Input column, Star star) {
    NamePlaces.Merged merged = places.merged.get(column);
    if (merged == null) {
      Range range = rangeOf(column, star).orElseThrow();
      Field field = range.columns().get(values(range.columns()).indexOf(column));
      return qualifier(range) + "." + identifier(field.name());
    }
    String left = spelt(merged.left(), star);
    String right = spelt(merged.right(), star);
    // The branches of a CASE get their common type, as the two sides of USING do.
    return merged.kind() == Plan.JoinKind.FULL
        ? "coalesce(%s, %s)".formatted(left, right)
        : "CASE WHEN %b THEN %s ELSE %s END"
            .formatted(merged.kind() != Plan.JoinKind.RIGHT, left, right);
  }

  /** None has a column that USING has computed. */
  private static Optional<Range> rangeOf(Expr.Input column, Star star) {
    return star.ranges().stream().filter(it -> values(it.columns()).contains(column)).findFirst();
  }

  private static boolean repeatsName(Star star, Range range) {
    return range.columns().stream()
        .filter(star.columns()::contains)
        .anyMatch(it -> isRepeated(it, star));
  }

  private static boolean isRepeated(Field column, Star star) {
    return star.columns().stream().filter(it -> it.name().equals(column.name())).count() > 1;
  }

  /** Gives a subquery an alias, unless it has been given one. */
  private String aliasOfQuery(int offset) {
    int last = text.endOfQuery(text.indexAt(offset));
    String alias = aliases.computeIfAbsent(text.tokens().get(last).start(), _ -> unused("q"));
    text.append(last, " AS " + identifier(alias));
    return identifier(alias);
  }

  private String qualifier(Range range) {
    if (range.name().isEmpty()) {
      return aliasOfQuery(requireNonNull(places.unnamed.get(range)));
    }
    String alias = aliases.get(places.offsets.get(range));
    if (alias != null) {
      return identifier(alias);
    }
    Integer offset = places.offsets.get(range);
    return range.schema() != null
            && offset != null
            && needsSchema(offset, requireNonNull(places.items.get(offset)))
        ? path(range.schema(), range.name())
        : identifier(range.name());
  }

  private static String path(String schema, String name) {
    return identifier(schema) + "." + identifier(name);
  }

  private static String list(List<String> columns) {
    return columns.isEmpty()
        ? ""
        : columns.stream().map(Statement::identifier).collect(joining(", ", " (", ")"));
  }
}
