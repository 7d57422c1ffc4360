package io.isochron.gateway.read;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.bind.StoredExpressions;
import io.isochron.sql.lex.RelationStrings;
import io.isochron.sql.lex.Token;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code pg_depend}, by which pg_dump orders a dump and tools find a column's sequence.
 */
final class Dependencies {
  // The oids of PostgreSQL's catalogs.
  static final long CLASS = 1259;
  static final long CONSTRAINT = 2606;
  static final long NAMESPACE = 2615;
  private static final long DEFAULT = 2604;
  private static final long RULE = 2618;
  private static final long EXTENSION = 3079;

  /** The extension that {@code sys} belongs to, which keeps tools from dumping or cleaning it. */
  private static final long ISOCHRON = 2203;

  private record Part(long catalog, long oid, int column) {
    static Part relation(long oid) {
      return new Part(CLASS, oid, 0);
    }
  }

  private final CatalogObjects objects;
  private final SessionState session;
  private final Set<List<@Nullable Object>> rows = new LinkedHashSet<>();

  private Dependencies(CatalogObjects objects, SessionState session) {
    this.session = session;
    this.objects = objects;
  }

  static Stream<List<@Nullable Object>> rows(CatalogObjects objects, SessionState session) {
    Dependencies all = new Dependencies(objects, session);
    all.add(all.schema("sys"), new Part(EXTENSION, ISOCHRON, 0), "e");
    objects.all().forEach(all::add);
    objects.constraints().forEach(all::add);
    return all.rows.stream();
  }

  /** The oid of a column's row in {@code pg_attrdef}. */
  static long defaultOid(Table table, int place) {
    return (table.id() + 100L) * Schema.MAX_COLUMNS + place;
  }

  private Part schema(String name) {
    return new Part(NAMESPACE, requireNonNull(objects.schemas().get(name)), 0);
  }

  private void add(CatalogRelation relation) {
    Part self = Part.relation(relation.oid());
    if (relation.thing() != null && !relation.kind().equals("i")) {
      add(self, schema(relation.schema()), "n");
    }
    switch (relation.source()) {
      case CatalogRelation.BuiltIn _ -> {
        if (relation.schema().equals("sys")) {
          add(self, new Part(EXTENSION, ISOCHRON, 0), "e");
        }
      }
      case CatalogRelation.OfTable(Table table) -> relation.columns().forEach(it -> add(table, it));
      case CatalogRelation.OfView(View view) -> add(self, view);
      case CatalogRelation.OfSequence(Sequence sequence) -> {
        Sequence.Owner owner = sequence.ownedBy();
        if (owner != null) {
          ComputedDefault computed =
              requireNonNull(objects.state().tables().get(owner.table()))
                  .schema()
                  .defaults()
                  .get(owner.column());
          add(
              self,
              column(owner.table(), owner.column()),
              computed != null && computed.isIdentity() && computed.uses(sequence.id())
                  ? "i"
                  : "a");
        }
      }
      case CatalogRelation.OfIndex(Table table, Constraint unique, _) -> {
        if (unique == null || unique instanceof Constraint.Unique it && it.isIndex()) {
          relation.columns().forEach(column -> add(self, column(table.id(), column.id()), "a"));
        }
      }
    }
  }

  private void add(Table table, Column column) {
    ComputedDefault computed = table.schema().defaults().get(column.id());
    if (computed == null ? column.defaultValue() != null : !computed.isIdentity()) {
      Part owner = column(table.id(), column.id());
      Part self = new Part(DEFAULT, defaultOid(table, owner.column), 0);
      add(self, owner, "a");
      if (computed != null) {
        computed
            .expression()
            .sequences()
            .values()
            .forEach(id -> add(self, Part.relation(CatalogObjects.sequenceOid(id)), "n"));
        addNamed(
            self,
            StoredExpressions.namesIn(computed.expression()),
            CatalogObjects.tableOid(table.id()));
      }
    }
  }

  /** A view depends on what it reads through its rule, which has the view's oid. */
  private void add(Part self, View view) {
    Part rule = new Part(RULE, self.oid, 0);
    add(rule, self, "i");
    view.allTables()
        .distinct()
        .forEach(id -> add(rule, Part.relation(CatalogObjects.tableOid(id)), "n"));
    view.sequences().values().stream()
        .distinct()
        .forEach(id -> add(rule, Part.relation(CatalogObjects.sequenceOid(id)), "n"));
    view.views().keySet().stream()
        .flatMap(name -> Stream.ofNullable(objects.state().views().get(name)))
        .forEach(read -> add(rule, Part.relation(CatalogObjects.viewOid(read.id())), "n"));
    if (RelationStrings.mayBeIn(view.query())) {
      addNamed(
          rule, RelationStrings.in(ViewStrings.queryOf(view, objects.state())).all(), self.oid);
    }
    for (int table : ViewContents.keysNeeded(view, session, objects.state())) {
      objects
          .constraints()
          .filter(it -> it.table().id() == table && it.rule() instanceof Constraint.PrimaryKey)
          .forEach(key -> add(rule, new Part(CONSTRAINT, key.oid(), 0), "n"));
    }
  }

  private void add(CatalogObjects.TableConstraint constraint) {
    Part self = new Part(CONSTRAINT, constraint.oid(), 0);
    Part index = Part.relation(CatalogRows.indexOf(constraint, objects));
    constraint.rule().columns().forEach(id -> add(self, column(constraint.table().id(), id), "a"));
    if (constraint.rule() instanceof Constraint.ForeignKey key) {
      key.parentColumns().forEach(id -> add(self, column(key.parent(), id), "n"));
      add(self, index, "n");
    } else if (constraint.rule() instanceof Constraint.Check check) {
      addNamed(
          self,
          StoredExpressions.namesIn(check.condition()),
          CatalogObjects.tableOid(constraint.table().id()));
    } else if (index.oid != 0) {
      add(index, self, "i");
    }
  }

  /** For the relations that a definition's {@code regclass} strings name, other than its holder. */
  private void addNamed(Part dependent, Collection<Token> strings, long holder) {
    strings.stream()
        .flatMap(it -> ViewStrings.nameIn(it.text()).flatMap(objects::find).stream())
        .filter(it -> it.oid() != holder)
        .forEach(it -> add(dependent, Part.relation(it.oid()), "n"));
  }

  private Part column(int table, int id) {
    long oid = CatalogObjects.tableOid(table);
    return new Part(CLASS, oid, objects.find(oid).map(it -> it.place(id)).orElse(0));
  }

  private void add(Part dependent, Part on, String type) {
    rows.add(
        Cells.row(
            dependent.catalog,
            dependent.oid,
            dependent.column,
            on.catalog,
            on.oid,
            on.column,
            type));
  }
}
