package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Comment;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.StoredExpression;
import io.isochron.gateway.read.CatalogObjects;
import io.isochron.gateway.read.SearchPath;
import io.isochron.gateway.read.ViewStrings;
import io.isochron.gateway.read.ViewText;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.bind.StoredExpressions;
import io.isochron.sql.lex.RelationStrings;
import io.isochron.sql.lex.Renaming;
import io.isochron.sql.lex.Token;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each {@code regclass} string of a default, a check or a view with its relation, where no id
 * does. It is stored with its schema, a rename rewrites it, and it holds up a drop. It blocks.
 */
public final class NamingStrings {
  private final SessionState session;

  /** The stored names by which strings are read. */
  private final Predicate<String> existed;

  /** Those of them that have lost their relation. */
  private final Predicate<String> isGone;

  /** The string for that relation, or null if it has been dropped. */
  private final @Nullable String successor;

  private final boolean cascades;

  private NamingStrings(
      SessionState session,
      Predicate<String> existed,
      Predicate<String> isGone,
      @Nullable String successor,
      boolean cascades) {
    this.session = session;
    this.existed = existed;
    this.isGone = isGone;
    this.successor = successor;
    this.cascades = cascades;
  }

  /** A new default or check, whose strings mean on any path what they do on the session's. */
  static StoredExpression qualified(
      SessionState session, CatalogState state, StoredExpression written) {
    return StoredExpressions.withNames(
        written,
        string ->
            ViewStrings.find(string, state, session.searchPath())
                .map(it -> ViewStrings.stringFor(state, it)));
  }

  /** Follows a rename that has just been submitted. It takes stored names. */
  static void follow(SessionState session, String from, String to) {
    CatalogState after = session.definitions().known().state();
    if (!from.equals(to)) {
      Predicate<String> existed =
          it -> it.equals(from) || !it.equals(to) && ViewStrings.exists(after, it);
      new NamingStrings(session, existed, from::equals, ViewStrings.stringFor(after, to), false)
          .mend();
    }
  }

  /** Runs a DROP, and then drops what names the relations that went, or else refuses. */
  public static Result dropping(SessionState session, boolean cascade, Supplier<Result> drop) {
    CatalogState before = session.fresh();
    Result result = drop.get();
    afterDrop(session, before, cascade);
    return result;
  }

  static void afterDrop(SessionState session, CatalogState before, boolean cascade) {
    NamingStrings strings =
        new NamingStrings(
            session,
            it -> ViewStrings.exists(before, it),
            it -> !ViewStrings.exists(session.definitions().known().state(), it),
            null,
            cascade);
    while (strings.mend()) {
      // Strings may name the views that went in turn.
    }
  }

  /** Returns whether it changed a view. */
  private boolean mend() {
    CatalogState state = state();
    for (Table table : state.tables().values()) {
      if (table.droppedAt() == 0 && !session.searchPath().isForeign(table.name())) {
        table
            .schema()
            .defaults()
            .forEach((column, it) -> mend(table, table.schema().column(column), it));
        table.schema().constraints(Constraint.Check.class).forEach(it -> mend(table, it));
      }
    }
    List<View> views =
        state.views().values().stream()
            .filter(
                it ->
                    RelationStrings.mayBeIn(it.query())
                        && !session.searchPath().isForeign(it.name()))
            .filter(
                it ->
                    isStale(
                        RelationStrings.in(ViewStrings.queryOf(it, state)).all(),
                        "view " + it.name(),
                        it.name()))
            .toList();
    views.forEach(this::mend);
    return !views.isEmpty();
  }

  private void mend(Table table, Column column, ComputedDefault old) {
    String subject = "the default of column %s of table %s".formatted(column.name(), table.name());
    if (!old.expression().text().equals(SequenceDefinitions.DRAW)
        && isStale(StoredExpressions.namesIn(old.expression()), subject, table.name())) {
      take(table)
          .change(
              new ConstraintChange.SetDefault(
                  column.name(),
                  null,
                  successor == null
                      ? null
                      : new ComputedDefault(
                          StoredExpressions.withNames(old.expression(), renaming(table.name())),
                          old.identity())));
    }
  }

  private void mend(Table table, Constraint.Check old) {
    String subject = "constraint %s on table %s".formatted(old.name(), table.name());
    if (!isStale(StoredExpressions.namesIn(old.condition()), subject, table.name())) {
      return;
    }
    HeldTable held = take(table);
    List<Command.SetComment> comments =
        CommentDefinitions.following(
            held.state(), table, Comment.Part.CONSTRAINT, old.name(), old.name());
    held.change(new ConstraintChange.Drop(old.name(), false));
    if (successor != null) {
      StoredExpression condition =
          StoredExpressions.withNames(old.condition(), renaming(table.name()));
      held.change(
          new ConstraintChange.Add(
              new Constraint.Check(old.name(), condition, old.validated(), old.notEnforced())));
      comments.forEach(held::submit);
    }
  }

  private void mend(View view) {
    CatalogState state = state();
    if (successor == null) {
      if (state.views().containsKey(view.name())) {
        Definitions.submit(session, new Command.DropViews(List.of(view.name()), true));
      }
      return;
    }
    String text =
        ViewText.of(
            view, session, new CatalogObjects(state, session.rights(state), session.searchPath()));
    Source query =
        new Source(
            Renaming.ofRegclasses(text.substring(0, text.length() - 1), renaming(view.name())), 0);
    var _ =
        ViewDefinitions.create(
            session,
            new Statement.CreateView(
                SearchPath.qualified(state, view.name()),
                true,
                view.columns().stream().map(Column::name).toList(),
                new Statement.Query(query)));
  }

  /** Refuses instead of saying so, if a drop may not take the definition along. */
  private boolean isStale(Collection<Token> strings, String subject, String holder) {
    Optional<String> gone =
        strings.stream().flatMap(it -> gone(it.text(), holder).stream()).findFirst();
    if (gone.isPresent() && successor == null && !cascades) {
      throw SqlState.DEPENDED_ON.error(
          "cannot drop %s because %s names it; change that first, or add CASCADE"
              .formatted(gone.get(), subject));
    }
    return gone.isPresent();
  }

  private Optional<String> gone(String string, String holder) {
    return ViewStrings.nameIn(string).stream()
        .flatMap(name -> BareStrings.meanings(state(), name, holder))
        .filter(existed)
        .findFirst()
        .filter(isGone);
  }

  private Function<String, Optional<String>> renaming(String holder) {
    return string -> gone(string, holder).flatMap(_ -> Optional.ofNullable(successor));
  }

  private HeldTable take(Table table) {
    session.definitions().takeLabel();
    Table known = state().tables().get(table.id());
    HeldTable held = HeldTable.take(session, SearchPath.qualified(state(), table.name()));
    if (known == null || !known.schema().equals(held.schema())) {
      throw SqlState.ROLLED_BACK.error(
          "table \"%s\" has been changed meanwhile; try again".formatted(table.name()));
    }
    return held;
  }

  private CatalogState state() {
    return session.definitions().known().state();
  }
}
