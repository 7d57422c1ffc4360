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
import io.isochron.core.error.SqlState;
import io.isochron.gateway.session.RelationNames;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.settings.Setting;
import io.isochron.sql.lex.RelationStrings;
import io.isochron.sql.lex.Renaming;
import io.isochron.sql.lex.Token;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The strings in a view's query that name relations, such as the argument of {@code nextval}. */
public final class ViewStrings {
  /** The kinds of definition that may have such strings. */
  public enum Holder {
    DEFAULT,
    CHECK,
    VIEW
  }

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
                        String stored = path.find(state, name, it -> exists(state, it));
                        state.table(stored, state.lastDelta()).ifPresent(tables);
                        Sequence sequence = state.sequences().byName().get(stored);
                        if (sequence != null && Format.written() >= 4) {
                          sequences.put(string, sequence.id());
                        } else if (name.schema() == null && exists(state, stored)) {
                          homes.accept(name.name(), state.access().schemaOf(stored));
                        }
                      });
              return Optional.empty();
            });
  }

  /** Whether a stored name is one that {@code regclass} knows. */
  public static boolean exists(CatalogState state, String stored) {
    return state.hasRelation(stored) || new RelationNames(state).keyedBy(stored).isPresent();
  }

  /**
   * Refuses a new definition with a string that names nothing, or no sequence where it must. A dump
   * turns this off, since it may have a definition ahead of what its strings name. What they do
   * name is held for the definition. Below version 5 it cannot be, so it must be kept by its id.
   */
  public static void requireNamed(
      String text, Holder holder, CatalogState state, SessionState session) {
    if (!RelationStrings.mayBeIn(text)) {
      return;
    }
    RelationStrings strings = RelationStrings.in(text);
    if (strings.castsToArray()) {
      throw SqlState.NOT_SUPPORTED.error(
          "a definition cannot cast to regclass[], since its names would not follow a rename; write ARRAY['name'::regclass, ...]");
    }
    for (Token string : strings.all()) {
      Optional<String> stored = find(string.text(), state, session.searchPath());
      stored.ifPresent(session.definitions()::uses);
      if (state.formatVersion() < 5
          && stored.isPresent()
          && !isKeptById(string, stored.get(), strings, holder, state)) {
        throw Format.refusal(
            state.formatVersion(),
            "the regclass string '%s' in a definition".formatted(string.text()));
      }
    }
    if (!session.settings().get(Setting.CHECK_FUNCTION_BODIES).equals("on")) {
      return;
    }
    for (Token string : strings.all()) {
      if (nameIn(string.text()).isPresent()
          && find(string.text(), state, session.searchPath()).isEmpty()) {
        throw ReadRules.undefined(string.text());
      }
    }
    for (Token string : strings.ofSequences()) {
      nameIn(string.text())
          .ifPresent(
              name -> {
                Sequence _ = VolatileCalls.sequenceNamed(session, state, name);
              });
    }
  }

  /** The stored name of what a string means on a path. */
  public static Optional<String> find(String string, CatalogState state, SearchPath path) {
    Predicate<String> exists = it -> exists(state, it);
    return nameIn(string).map(it -> path.find(state, it, exists)).filter(exists);
  }

  /** The string that means a stored name on any path. */
  public static String stringFor(CatalogState state, String stored) {
    return Statement.identifier(state.access().schemaOf(stored))
        + "."
        + Statement.identifier(state.access().bareName(stored));
  }

  public static boolean namesSequence(String string, CatalogState state, SearchPath path) {
    return nameIn(string)
        .map(it -> state.sequences().byName().get(path.find(state, it)))
        .isPresent();
  }

  /** A view's query, with strings that mean on any path what they did to its writer. */
  public static String queryOf(View view, CatalogState state) {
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
  public static Optional<TableName> nameIn(String string) {
    try {
      return Optional.of(VolatileCalls.nameIn(string)).filter(it -> BuiltIns.find(it) == null);
    } catch (IsochronException _) {
      return Optional.empty();
    }
  }

  private static boolean isKeptById(
      Token string, String stored, RelationStrings strings, Holder holder, CatalogState state) {
    return switch (holder) {
      case DEFAULT -> strings.ofDefault().contains(string);
      case CHECK -> false;
      case VIEW ->
          state.table(stored, state.lastDelta()).isPresent()
              || state.formatVersion() >= 4 && state.sequences().byName().containsKey(stored);
    };
  }
}
