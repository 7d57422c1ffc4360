package io.isochron.catalog.state;

import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one user may do and see in one state of the catalog. An unknown user may do nothing. */
public final class Rights {
  private final CatalogState state;
  private final String name;
  private final @Nullable User user;
  private final boolean superuser;

  Rights(CatalogState state, String name) {
    this.state = state;
    this.name = name;
    user = state.access().users().get(name);
    superuser = !state.access().shared() || user != null && user.superuser();
  }

  public String user() {
    return name;
  }

  public boolean isSuperuser() {
    return superuser;
  }

  /** Whether this is a superuser, the user of that name, or a member of that group. */
  public boolean actsFor(String role) {
    return superuser || user != null && roles().contains(role);
  }

  private Set<String> roles() {
    return user == null || user.profile().groups().isEmpty()
        ? Set.of(name)
        : state.access().rolesOf(name);
  }

  public boolean has(Right right, Securable thing) {
    return has(right, state.access().on(thing));
  }

  public boolean has(Right right, Grants grants) {
    return superuser || user != null && grants.allow(roles(), right);
  }

  /** Refuses, naming the statement that would give the right, unless the user has it. */
  public void require(Right right, Securable thing) {
    if (!has(right, thing)) {
      String kind = thing.kind().name().toLowerCase(Locale.ROOT);
      throw SqlState.NOT_PERMITTED.error(
          "permission denied for %s %s; user \"%s\" needs the right %s on it, which its owner can GRANT"
              .formatted(kind, state.nameOf(thing), name, right));
    }
  }

  public void require(Right right, Table table) {
    require(right, Securable.table(table.id()));
  }

  /**
   * Refuses unless the schema of a stored name exists, and the user may create things there.
   * Temporary things take deltas and room, so they are for those who may store rows anyway.
   */
  public void requireCreatable(String storedName) {
    if (!Namespace.isTemporary(storedName)) {
      require(Right.CREATE, state.access().schema(state.access().schemaOf(storedName)));
    } else if (!writesAnything() && creatableSchemas().isEmpty()) {
      throw SqlState.NOT_PERMITTED.error(
          "permission denied to create temporary tables; user \"%s\" needs the right CREATE on some schema, or a right to change some table"
              .formatted(name));
    }
  }

  /** Whether a schema exists, and the user may look names up in it. */
  public boolean mayUse(String schema) {
    return schema.equals(Namespace.PUBLIC)
        || state.access().findSchema(schema).filter(it -> has(Right.USAGE, it)).isPresent();
  }

  /** The names of the schemas in which the user may create things. */
  public List<String> creatableSchemas() {
    Access access = state.access();
    return access.schemaNames().filter(it -> has(Right.CREATE, access.schema(it))).toList();
  }

  /** The ways in which the user may change a table's rows. */
  public List<Right> changes(int table) {
    return Right.CHANGES.stream().filter(it -> has(it, Securable.table(table))).toList();
  }

  /** Refuses unless the user may change a table in some way, and so may take it for a write. */
  public void requireAnyChange(int table) {
    if (!superuser && changes(table).isEmpty()) {
      require(Right.WRITE, Securable.table(table));
    }
  }

  /** Refuses an action, such as "create users", unless this is a superuser. */
  public void requireSuperuser(String action) {
    if (!superuser) {
      throw SqlState.NOT_PERMITTED.error("permission denied; only a superuser may " + action);
    }
  }

  /** Whether the user has any right on a thing, and so may know its name, columns and state. */
  public boolean sees(Securable thing) {
    return superuser || user != null && state.access().on(thing).allowAnything(roles());
  }

  public boolean sees(Table table) {
    return sees(Securable.table(table.id()));
  }

  /** Whether the user may know all about a write: it is their own, or all its tables are seen. */
  public boolean sees(OpenWrite write) {
    return controls(write.user(), write.openedAt()) || seesAll(write.tables());
  }

  public boolean sees(User other) {
    return actsFor(other.name());
  }

  public boolean sees(Tag tag) {
    return controls(tag.user(), tag.createdAt())
        || tag.tables().stream().map(Securable::table).anyMatch(this::sees);
  }

  /** Whether the user may know a delta's label and size, by the same rule as for a write. */
  public boolean sees(DeltaRecord delta) {
    return controls(delta.user(), delta.committedAt())
        || !delta.tables().isEmpty() && seenTables(delta).size() == delta.tables().size();
  }

  /** Whether the user may know a delta's label and fingerprint. */
  public boolean seesLabel(DeltaRecord delta) {
    return sees(delta) || IngestLabels.tableOf(state, delta.label()).filter(this::sees).isPresent();
  }

  /** Whether an event is the user's own. The auditors of its tables see it too. */
  public boolean sees(EventRecord event) {
    String doer = event.user();
    return superuser || doer != null && controls(doer, event.happenedAt());
  }

  /** The names of those of a delta's tables that the user sees, unless they have been purged. */
  public List<String> seenTables(DeltaRecord delta) {
    return delta.tables().stream()
        .filter(table -> state.tableAround(table, delta.delta()).filter(this::sees).isPresent())
        .toList();
  }

  /** Whether this is a superuser, or the very user who did something at that time. */
  public boolean controls(String doer, Instant doneAt) {
    return superuser || user != null && name.equals(doer) && doneAt.isAfter(user.createdAt());
  }

  /** Whether a consumer is the user's own, or that of one of their roles. */
  public boolean owns(NamedConsumer consumer) {
    User maker = state.access().users().get(consumer.user());
    return superuser
        || maker != null
            && actsFor(maker.name())
            && consumer.createdAt().isAfter(maker.createdAt());
  }

  /** Whether there is any table that the user may write. */
  public boolean writesAnything() {
    return superuser || state.tables().keySet().stream().anyMatch(id -> !changes(id).isEmpty());
  }

  private boolean seesAll(List<Integer> tables) {
    return !tables.isEmpty() && tables.stream().map(Securable::table).allMatch(this::sees);
  }
}
