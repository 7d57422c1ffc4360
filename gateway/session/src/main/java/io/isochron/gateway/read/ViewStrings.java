package io.isochron.gateway.read;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.lex.RelationStrings;
import io.isochron.sql.lex.Renaming;
import io.isochron.sql.lex.Token;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The strings in a view's query that name relations, such as the argument of {@code nextval}. */
public final class ViewStrings {
  private ViewStrings() {}

  /**
   * Adds what they mean on a writer's path to a new view's {@link View#homes} and {@link
   * View#sequences}, and gives the tables among them.
   */
  public static void note(
      String query,
      CatalogState state,
      SearchPath path,
      BiConsumer<String, String> homes,
      Map<String, Integer> sequences,
      Consumer<Table> tables) {
    var _ =
        Renaming.ofRegclasses(
            query,
            string -> {
              nameIn(string)
                  .ifPresent(
                      name -> {
                        String stored = path.find(state, name);
                        state.table(stored, state.lastDelta()).ifPresent(tables);
                        Sequence sequence = state.sequences().byName().get(stored);
                        if (sequence != null && Format.written() >= 4) {
                          sequences.put(string, sequence.id());
                        } else if (name.schema() == null && state.hasRelation(stored)) {
                          homes.accept(name.name(), state.access().schemaOf(stored));
                        }
                      });
              return Optional.empty();
            });
  }

  /** Refuses a query that gives a sequence's function a name which means no sequence. */
  public static void requireSequences(String query, CatalogState state, SessionState session) {
    for (Token string : RelationStrings.in(query).ofSequences()) {
      nameIn(string.text())
          .ifPresent(
              name -> {
                Sequence _ = VolatileCalls.sequenceNamed(session, state, name);
              });
    }
  }

  public static boolean namesSequence(String string, CatalogState state, SearchPath path) {
    return nameIn(string)
        .map(it -> state.sequences().byName().get(path.find(state, it)))
        .isPresent();
  }

  /** A view's query, with strings that mean on any path what they did to its writer. */
  static String queryOf(View view, CatalogState state) {
    if (view.homes().isEmpty()
        && view.sequences().isEmpty()
        && view.tables().keySet().stream().allMatch(it -> renamed(view, it, state).isEmpty())) {
      return view.query();
    }
    return Renaming.ofRegclasses(
        view.query(),
        string ->
            Optional.ofNullable(view.sequences().get(string))
                .flatMap(state.sequences()::find)
                .map(it -> SearchPath.qualified(state, it.name()))
                .or(() -> nameIn(string).flatMap(it -> renamed(view, asStored(view, it), state)))
                .or(
                    () ->
                        nameIn(string)
                            .filter(
                                it -> it.schema() == null && view.homes().containsKey(it.name()))
                            .map(it -> new TableName(view.homes().get(it.name()), it.name())))
                .map(
                    it ->
                        Statement.identifier(requireNonNull(it.schema()))
                            + "."
                            + Statement.identifier(it.name())));
  }

  private static String asStored(View view, TableName name) {
    String home = view.homes().getOrDefault(name.name(), Namespace.PUBLIC);
    return Namespace.storedName(requireNonNullElse(name.schema(), home), name.name());
  }

  /** The name that one of a view's tables has now, if it is not the one that its writer knew. */
  private static Optional<TableName> renamed(View view, String written, CatalogState state) {
    return Optional.ofNullable(view.tables().get(written))
        .map(state.tables()::get)
        .filter(it -> !it.name().equals(written))
        .map(it -> SearchPath.qualified(state, it.name()));
  }

  /** Nothing for a built-in relation, or for a string that is no name, such as an oid. */
  private static Optional<TableName> nameIn(String string) {
    try {
      return Optional.of(VolatileCalls.nameIn(string)).filter(it -> BuiltIns.find(it) == null);
    } catch (IsochronException _) {
      return Optional.empty();
    }
  }
}
