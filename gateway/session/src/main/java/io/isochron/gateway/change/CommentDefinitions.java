package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Comment;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint;
import io.isochron.gateway.constraint.Violations;
import io.isochron.gateway.read.CatalogObjects;
import io.isochron.gateway.read.CatalogRelation;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.Statement;
import java.util.List;

/** COMMENT ON, which takes no delta. It blocks. */
public final class CommentDefinitions {
  private CommentDefinitions() {}

  public static Result set(SessionState session, Statement.SetComment statement) {
    CatalogState state = session.fresh();
    Securable thing;
    Comment comment;
    if (statement.kind() == Statement.SetComment.Kind.SCHEMA) {
      thing = state.access().schema(statement.on().name());
      comment = new Comment(Comment.Part.WHOLE, "", statement.text());
    } else {
      // The catalog checks the right, and names it in its refusal.
      CatalogRelation relation =
          new CatalogObjects(state, state.rights(User.ADMIN), session.searchPath())
              .find(statement.on())
              .orElseThrow(() -> ReadRules.undefined(statement.on().toString()));
      thing = relation.thing();
      if (thing == null || !kinds(statement).contains(relation.kind())) {
        throw SqlState.WRONG_OBJECT_TYPE.error(
            "COMMENT ON %s cannot name \"%s\""
                .formatted(statement.kind().name().replace('_', ' '), statement.on()));
      }
      if (statement.kind() != Statement.SetComment.Kind.INDEX) {
        ReadRules.requireAsRead(session, state, statement.on(), thing);
      }
      comment =
          switch (statement.kind()) {
            case COLUMN -> new Comment(Comment.Part.COLUMN, statement.part(), statement.text());
            case CONSTRAINT ->
                new Comment(Comment.Part.CONSTRAINT, statement.part(), statement.text());
            case INDEX -> new Comment(Comment.Part.INDEX, relation.name(), statement.text());
            default -> new Comment(Comment.Part.WHOLE, "", statement.text());
          };
    }
    Definitions.submit(session, new Command.SetComment(thing, state.nameOf(thing), comment));
    return new Result.Completed("COMMENT");
  }

  /** What gives an index or a constraint its comments back, once it has been renamed. */
  static List<Command.SetComment> following(
      CatalogState before, Table table, Comment.Part part, String from, String to) {
    boolean isBoth =
        from.equals(Violations.keyName(before, table))
            || table.schema().constraint(from).orElse(null) instanceof Constraint.Unique;
    List<Comment.Part> parts =
        isBoth ? List.of(Comment.Part.INDEX, Comment.Part.CONSTRAINT) : List.of(part);
    Securable thing = Securable.table(table.id());
    return before.comments().getOrDefault(thing, List.of()).stream()
        .filter(it -> parts.contains(it.part()) && it.name().equals(from))
        .map(
            it ->
                new Command.SetComment(thing, table.name(), new Comment(it.part(), to, it.text())))
        .toList();
  }

  /** As in {@code pg_class}. */
  private static String kinds(Statement.SetComment statement) {
    return switch (statement.kind()) {
      case VIEW -> "v";
      case MATERIALIZED_VIEW -> "m";
      case INDEX -> "i";
      case SEQUENCE -> "S";
      case COLUMN -> "rvm";
      default -> "r";
    };
  }
}
