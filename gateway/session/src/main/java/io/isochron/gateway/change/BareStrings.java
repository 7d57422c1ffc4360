package io.isochron.gateway.change;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.StoredExpression;
import io.isochron.gateway.read.ViewStrings;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.bind.StoredExpressions;
import io.isochron.sql.lex.Token;
import io.isochron.sql.statement.TableName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The {@code regclass} strings that an earlier release stored without a schema, in defaults and
 * checks. Each is taken to mean a relation beside its holder, or else in public. Thread-safe.
 */
final class BareStrings {
  private static final int MOST_KNOWN = 2000;

  /** Finding them takes longer than a small write. */
  private static final Map<StoredExpression, List<String>> KNOWN = new ConcurrentHashMap<>();

  private BareStrings() {}

  /** The stored names that a string may mean, the likelier first. */
  static Stream<String> meanings(CatalogState state, TableName name, String holder) {
    return (name.schema() != null
            ? Stream.of(name.schema())
            : Stream.of(state.access().schemaOf(holder), Namespace.PUBLIC))
        .map(schema -> Namespace.storedName(schema, name.name()));
  }

  /** Refuses to make rows of a table, if the session's path gives one of them another meaning. */
  static void requireUsualMeanings(SessionState session, Table table) {
    for (ComputedDefault each : table.schema().defaults().values()) {
      in(each.expression()).forEach(it -> requireUsual(session, table, it));
    }
    for (Constraint.Check each : table.schema().enforced(Constraint.Check.class)) {
      in(each.condition()).forEach(it -> requireUsual(session, table, it));
    }
  }

  private static void requireUsual(SessionState session, Table table, String string) {
    CatalogState state = session.definitions().known().state();
    TableName name = ViewStrings.nameIn(string).orElseThrow();
    Optional<String> found = ViewStrings.find(string, state, session.searchPath());
    List<String> usual =
        meanings(state, name, table.name())
            .filter(it -> ViewStrings.exists(state, it))
            .limit(1)
            .toList();
    List<String> possible =
        !usual.isEmpty()
            ? usual
            : state.access().schemas().keySet().stream()
                .map(schema -> Namespace.storedName(schema, name.name()))
                .filter(it -> ViewStrings.exists(state, it))
                .toList();
    if (found.isPresent() && !possible.equals(List.of(found.get()))) {
      throw SqlState.NOT_SUPPORTED.error(
          "a default or a check of table \"%s\" was stored with '%s' and no schema, and search_path may give that another meaning; define it again"
              .formatted(table.name(), string));
    }
  }

  private static List<String> in(StoredExpression stored) {
    if (KNOWN.size() > MOST_KNOWN) {
      KNOWN.clear();
    }
    return KNOWN.computeIfAbsent(
        stored,
        _ ->
            StoredExpressions.namesIn(stored).stream()
                .map(Token::text)
                .filter(
                    it -> ViewStrings.nameIn(it).filter(name -> name.schema() == null).isPresent())
                .toList());
  }
}
