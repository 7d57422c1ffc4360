package io.isochron.gateway.read;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.Limit;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Profile;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.PgTypes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of those {@link CatalogTable}s that describe definitions. */
record CatalogRows(CatalogObjects objects) {
  private DefinitionTexts texts() {
    return new DefinitionTexts(objects);
  }

  private Access access() {
    return objects.state().access();
  }

  Stream<List<@Nullable Object>> schemas() {
    return objects.schemas().entrySet().stream().map(it -> schema(it.getKey(), it.getValue()));
  }

  private List<@Nullable Object> schema(String name, long oid) {
    String owner = objects.ownerOfSchema(name);
    Map<String, List<Right>> given = given(access().findSchema(name).orElse(null));
    if (name.equals(Namespace.PUBLIC)) {
      given.merge(
          User.PUBLIC,
          List.of(Right.USAGE),
          (held, usage) -> Stream.concat(held.stream(), usage.stream()).toList());
    }
    return Cells.row(
        oid,
        name,
        objects.roleOid(owner),
        given.isEmpty() ? null : Privileges.list("n", owner, true, given));
  }

  /** As in {@code sys.grants}, an owner sees every grant, and another user their own. */
  private Map<String, List<Right>> given(@Nullable Securable thing) {
    Map<String, List<Right>> given =
        new TreeMap<>(thing == null ? Map.of() : access().on(thing).given());
    if (thing != null && !objects.rights().has(Right.OWNER, thing)) {
      given.keySet().removeIf(user -> !user.equals(User.PUBLIC) && !objects.rights().actsFor(user));
    }
    return given;
  }

  Stream<List<@Nullable Object>> relations() {
    Set<Integer> tied = ForeignKeyTies.among(objects.state().tables());
    return objects.all().map(it -> relation(it, tied));
  }

  private List<@Nullable Object> relation(CatalogRelation it, Set<Integer> tied) {
    Table table = it.source() instanceof CatalogRelation.OfTable source ? source.table() : null;
    List<Constraint> rules = table == null ? List.of() : table.schema().constraints();
    Map<String, List<Right>> given = given(it.kind().equals("i") ? null : it.thing());
    return Cells.row(
        it.oid(),
        objects.schemas().get(it.schema()),
        it.schema(),
        it.name(),
        it.kind(),
        it.columns().size(),
        objects.roleOid(objects.owner(it)),
        objects.owner(it),
        given.isEmpty()
            ? null
            : Privileges.list(it.kind().equals("S") ? "s" : "r", objects.owner(it), true, given),
        table != null && !objects.indexesOf(table.id()).isEmpty(),
        table != null && tied.contains(table.id()),
        rules.stream().filter(Constraint.Check.class::isInstance).count());
  }

  Stream<List<@Nullable Object>> grants() {
    return objects
        .all()
        .filter(it -> it.thing() != null && "rv".contains(it.kind()))
        .flatMap(
            it -> {
              Map<String, List<Right>> given = given(it.thing());
              given.put(objects.owner(it), List.of(Right.OWNER));
              return given.entrySet().stream()
                  .flatMap(
                      grant -> {
                        boolean owns = grant.getValue().contains(Right.OWNER);
                        return (owns ? List.of(Right.SELECT, Right.WRITE) : grant.getValue())
                            .stream()
                                .flatMap(right -> right.parts().stream())
                                .map(
                                    right ->
                                        Cells.row(it.oid(), grant.getKey(), right.name(), owns));
                      });
            });
  }

  Stream<List<@Nullable Object>> columns() {
    return objects
        .all()
        .flatMap(
            it ->
                IntStream.rangeClosed(1, it.columns().size()).mapToObj(place -> column(it, place)));
  }

  private List<@Nullable Object> column(CatalogRelation relation, int place) {
    Column column = relation.columns().get(place - 1);
    DataType type = column.type();
    Table table =
        relation.source() instanceof CatalogRelation.OfTable source ? source.table() : null;
    ComputedDefault computed = table == null ? null : table.schema().defaults().get(column.id());
    String identity =
        computed == null || !computed.isIdentity()
            ? ""
            : computed.identity() == ComputedDefault.Identity.ALWAYS ? "a" : "d";
    return Cells.row(
        relation.oid(),
        place,
        column.name(),
        PgTypes.oid(type),
        PgTypes.typmod(type),
        PgTypes.size(type),
        table != null && column.notNull(),
        table == null ? null : texts().defaultOf(table, column),
        table == null ? null : Dependencies.defaultOid(table, place),
        identity);
  }

  Stream<List<@Nullable Object>> indexes() {
    return objects
        .all()
        .flatMap(
            it ->
                it.source() instanceof CatalogRelation.OfIndex source
                    ? Stream.of(index(it, source))
                    : Stream.empty());
  }

  private List<@Nullable Object> index(CatalogRelation index, CatalogRelation.OfIndex source) {
    CatalogRelation table =
        objects.find(CatalogObjects.tableOid(source.table().id())).orElseThrow();
    return Cells.row(
        index.oid(),
        table.oid(),
        index.columns().size(),
        index.columns().stream()
            .map(it -> "" + table.place(it.id()))
            .collect(Collectors.joining(" ")),
        source.unique() != null,
        source.unique() instanceof Constraint.PrimaryKey,
        DefinitionTexts.nullsAreEqual(source.unique()),
        source.unique() == null || source.unique().timing() == Constraint.Timing.NOT_DEFERRABLE,
        texts().predicate(source));
  }

  Stream<List<@Nullable Object>> constraints() {
    return objects.constraints().map(this::constraint);
  }

  private List<@Nullable Object> constraint(CatalogObjects.TableConstraint it) {
    Constraint rule = it.rule();
    CatalogRelation table = objects.find(CatalogObjects.tableOid(it.table().id())).orElseThrow();
    String kind =
        switch (rule) {
          case Constraint.PrimaryKey _ -> "p";
          case Constraint.Unique _ -> "u";
          case Constraint.Check _ -> "c";
          case Constraint.ForeignKey _ -> "f";
        };
    List<@Nullable Object> row =
        new ArrayList<>(
            Cells.row(
                it.oid(),
                rule.name(),
                objects.schemas().get(table.schema()),
                kind,
                rule.timing() != Constraint.Timing.NOT_DEFERRABLE,
                rule.timing() == Constraint.Timing.INITIALLY_DEFERRED,
                DefinitionTexts.isValidated(rule),
                !rule.notEnforced(),
                table.oid(),
                indexOf(it, objects),
                table.places(rule.columns()),
                rule instanceof Constraint.Check check
                    ? "(" + texts().condition(check.condition(), it.table()) + ")"
                    : null));
    if (rule instanceof Constraint.ForeignKey key) {
      long parent = CatalogObjects.tableOid(key.parent());
      row.addAll(
          Cells.row(
              parent,
              objects.find(parent).map(other -> other.places(key.parentColumns())).orElse(null),
              letter(key.onUpdate()),
              letter(key.onDelete()),
              key.matchFull() ? "f" : "s"));
    } else {
      row.addAll(Cells.row(0, null, " ", " ", " "));
    }
    return row;
  }

  private static String letter(Constraint.Action action) {
    return switch (action) {
      case NO_ACTION -> "a";
      case RESTRICT -> "r";
      case CASCADE -> "c";
      case SET_NULL -> "n";
      case SET_DEFAULT -> "d";
    };
  }

  /**
   * The oid of the index that enforces a constraint, or that a foreign key refers to, or else 0.
   */
  static long indexOf(CatalogObjects.TableConstraint constraint, CatalogObjects objects) {
    Constraint rule = constraint.rule();
    for (CatalogRelation index :
        objects.indexesOf(
            rule instanceof Constraint.ForeignKey key ? key.parent() : constraint.table().id())) {
      Constraint unique = ((CatalogRelation.OfIndex) index.source()).unique();
      if (unique != null
          && (rule instanceof Constraint.ForeignKey key
              ? Set.copyOf(unique.columns()).equals(Set.copyOf(key.parentColumns()))
              : unique.equals(rule))) {
        return index.oid();
      }
    }
    return 0;
  }

  Stream<List<@Nullable Object>> sequences() {
    return objects
        .all()
        .flatMap(
            it ->
                it.source() instanceof CatalogRelation.OfSequence source
                    ? Stream.of(sequence(it.oid(), source.sequence()))
                    : Stream.empty());
  }

  private List<@Nullable Object> sequence(long oid, Sequence sequence) {
    Sequence.Options options = sequence.options();
    boolean mayRead =
        Stream.of(Right.SELECT, Right.USAGE)
            .anyMatch(it -> objects.rights().has(it, sequence.securable()));
    Sequences.Counter counter = objects.state().sequences().counterOf(sequence);
    return Cells.row(
        oid,
        PgTypes.oid(options.type()),
        options.start(),
        options.increment(),
        options.max(),
        options.min(),
        options.cache(),
        options.cycles(),
        mayRead ? counter.last() : null,
        mayRead ? counter.isCalled() : null);
  }

  private Stream<User> users() {
    return access().users().values().stream().filter(objects.rights()::sees);
  }

  Stream<List<@Nullable Object>> roles() {
    return objects.roles().entrySet().stream().map(it -> role(it.getKey(), it.getValue()));
  }

  private List<@Nullable Object> role(long oid, String name) {
    User user = access().users().get(name);
    Profile seen = user != null && objects.rights().sees(user) ? user.profile() : Profile.PLAIN;
    Map<String, String> settings = seen.defaults();
    return Cells.row(
        oid,
        name,
        user != null && user.superuser(),
        user != null && !user.profile().noLogin(),
        requireNonNullElse(seen.limit(Limit.CONNECTIONS), -1),
        settings.isEmpty()
            ? null
            : Cells.array(
                settings.entrySet().stream().map(it -> it.getKey() + "=" + it.getValue())));
  }

  Stream<List<@Nullable Object>> members() {
    return users()
        .flatMap(
            user ->
                user.profile().groups().stream()
                    .map(group -> Cells.row(objects.roleOid(group), objects.roleOid(user.name()))));
  }

  Stream<List<@Nullable Object>> defaultGrants() {
    record Target(long schema, boolean sequences) {}

    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (User user : users().toList()) {
      Map<Target, Map<String, List<Right>>> byTarget = new LinkedHashMap<>();
      for (Profile.DefaultGrant grant : user.profile().defaultGrants()) {
        long schema =
            grant.schema() == null ? 0 : requireNonNull(objects.schemas().get(grant.schema()));
        byTarget
            .computeIfAbsent(new Target(schema, grant.onSequences()), _ -> new TreeMap<>())
            .put(grant.grantee(), grant.rights());
      }
      byTarget.forEach(
          (on, given) ->
              rows.add(
                  Cells.row(
                      CatalogObjects.tableOid(rows.size()),
                      objects.roleOid(user.name()),
                      on.schema,
                      on.sequences ? "S" : "r",
                      Privileges.list(
                          on.sequences ? "s" : "r", user.name(), on.schema == 0, given))));
    }
    return rows.stream();
  }
}
