package io.isochron.gateway.change;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Comment;
import io.isochron.catalog.state.Index;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import io.isochron.core.schema.StoredExpression;
import io.isochron.gateway.read.CatalogObjects;
import io.isochron.gateway.read.DefinitionTexts;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.SearchPath;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.statement.ColumnDefinition;
import io.isochron.sql.statement.ConstraintDefinition;
import io.isochron.sql.statement.DefaultDefinition;
import io.isochron.sql.statement.LikeClause;
import io.isochron.sql.statement.LikeClause.Part;
import io.isochron.sql.statement.SequenceClauses;
import io.isochron.sql.statement.SequenceClauses.Option;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import io.isochron.sql.statement.TableStatements;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Copies what the LIKE clauses of one CREATE TABLE ask for. It blocks. */
final class TableModels {
  private final SessionState session;
  private final CatalogState state;
  private final Statement.CreateTable statement;

  TableModels(SessionState session, CatalogState state, Statement.CreateTable statement) {
    this.session = session;
    this.state = state;
    this.statement = statement;
  }

  /** The statement with each model's columns and constraints in place of its LIKE. */
  Statement.CreateTable writtenOut() {
    if (statement.likes().isEmpty()) {
      return statement;
    }
    DefinitionTexts texts = texts();
    List<ColumnDefinition> columns = new ArrayList<>(statement.columns());
    List<ConstraintDefinition> constraints = new ArrayList<>(statement.constraints());
    ConstraintDefinition.PrimaryKey key = statement.key();
    for (LikeClause like : statement.likes().reversed()) {
      Table model = model(like);
      Schema schema = model.schema();
      columns.addAll(
          like.position(),
          schema.visibleColumns().stream()
              .map(
                  it ->
                      new ColumnDefinition(
                          it.name(), it.type(), it.notNull(), defaultOf(it, model, like, texts)))
              .toList());
      for (Constraint rule : schema.constraints()) {
        if (rule instanceof Constraint.Check check && like.parts().contains(Part.CONSTRAINTS)) {
          Source condition = copied(check.condition(), model, texts);
          constraints.add(
              new ConstraintDefinition.Check(
                  check.name(), condition, !check.notEnforced(), check.notEnforced()));
        } else if (rule instanceof Constraint.Unique it && like.parts().contains(Part.INDEXES)) {
          constraints.add(
              new ConstraintDefinition.Unique(
                  null,
                  names(it.columns(), model),
                  source(it.where(), model, texts),
                  it.nullsDistinct(),
                  it.isIndex(),
                  it.timing()));
        }
      }
      if (like.parts().contains(Part.INDEXES) && !schema.hasHiddenKey()) {
        if (key != null) {
          throw TableStatements.multipleKeys(statement.table());
        }
        key = new ConstraintDefinition.PrimaryKey(null, names(schema.keyIds(), model));
      }
    }
    return new Statement.CreateTable(
        statement.table(),
        statement.ifNotExists(),
        TableStatements.keyed(columns, key == null ? List.of() : key.columns()),
        key,
        constraints,
        statement.options(),
        List.of(),
        statement.onCommit());
  }

  /** Gives the new table its models' plain indexes, and the comments on their columns. */
  void copyRestTo(String created) {
    for (LikeClause like : statement.likes()) {
      TableName table = SearchPath.qualified(state, created);
      Table model = model(like);
      List<String> unique =
          model.schema().constraints(Constraint.Unique.class).stream()
              .map(Constraint::name)
              .toList();
      for (Index index : model.indexes()) {
        if (like.parts().contains(Part.INDEXES)
            && !unique.contains(state.access().bareName(index.name()))) {
          IndexDefinitions.create(
              session,
              new Statement.CreateIndex(
                  null,
                  false,
                  table,
                  names(index.columns(), model),
                  source(index.where(), model, texts())));
        }
      }
      for (Comment comment :
          state.comments().getOrDefault(Securable.table(model.id()), List.of())) {
        if (like.parts().contains(Part.COMMENTS) && comment.part() == Comment.Part.COLUMN) {
          CommentDefinitions.set(
              session,
              new Statement.SetComment(
                  Statement.SetComment.Kind.COLUMN, table, comment.name(), comment.text()));
        }
      }
    }
  }

  private Table model(LikeClause like) {
    Table model = ReadRules.toDefine(session, state, like.model());
    if (!session.rights(state).sees(model)) {
      session.rights(state).require(Right.SELECT, model);
    }
    return model;
  }

  private DefinitionTexts texts() {
    return new DefinitionTexts(
        new CatalogObjects(state, state.rights(User.ADMIN), session.searchPath()));
  }

  private DefaultDefinition defaultOf(
      Column column, Table model, LikeClause like, DefinitionTexts texts) {
    ComputedDefault computed = model.schema().defaults().get(column.id());
    if (computed != null && computed.isIdentity() && like.parts().contains(Part.IDENTITY)) {
      int id = computed.expression().sequences().values().iterator().next();
      return new DefaultDefinition.Numbered(
          computed.identity(), clausesOf(state.sequences().find(id).orElseThrow().options()));
    }
    String text = like.parts().contains(Part.DEFAULTS) ? texts.defaultOf(model, column) : null;
    return text == null
        ? DefaultDefinition.NONE
        : new DefaultDefinition.Expression(
            computed == null ? new Source(text, 0) : copied(computed.expression(), model, texts));
  }

  private static SequenceClauses clausesOf(Sequence.Options options) {
    Map<Option, OptionalLong> numbers = new EnumMap<>(Option.class);
    numbers.put(Option.START, OptionalLong.of(options.start()));
    numbers.put(Option.INCREMENT, OptionalLong.of(options.increment()));
    numbers.put(Option.MINVALUE, OptionalLong.of(options.min()));
    numbers.put(Option.MAXVALUE, OptionalLong.of(options.max()));
    numbers.put(Option.CACHE, OptionalLong.of(options.cache()));
    return new SequenceClauses(null, numbers, options.cycles(), null, null);
  }

  private static @Nullable Source source(
      @Nullable StoredExpression stored, Table model, DefinitionTexts texts) {
    return stored == null ? null : copied(stored, model, texts);
  }

  private static Source copied(StoredExpression stored, Table model, DefinitionTexts texts) {
    return new Source(texts.renamed(stored, model), 0, ZoneId.of(stored.zone()));
  }

  private static List<String> names(List<Integer> ids, Table model) {
    return ids.stream().map(id -> model.schema().column(id).name()).toList();
  }
}
