package io.isochron.gateway.session;

import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Namespace;
import io.isochron.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The schema of one session's temporary tables. They are tables of the cluster like any other. The
 * name says which run of which gateway it belongs to, and is never used again.
 */
public final class TemporarySchema {
  /** A rename keeps a table's id, and a rebuild its name. */
  public record Action(int table, String name, Statement.OnCommit onCommit) {}

  private final Cluster cluster;
  private final List<Action> actions = new ArrayList<>();
  private volatile @Nullable String name;

  TemporarySchema(Cluster cluster) {
    this.cluster = cluster;
  }

  /** What the names of the schemas of a gateway's run begin with. */
  public static String prefixOf(Boot gateway) {
    return Namespace.TEMPORARY + gateway.index() + "_";
  }

  /** Null until it is first {@link #open}ed. Any thread may call it. */
  public @Nullable String name() {
    return name;
  }

  public String open() {
    String known = name;
    if (known == null) {
      known =
          prefixOf(cluster.catalog().boot())
              + Long.toUnsignedString(cluster.scheduler().random().nextLong(), Character.MAX_RADIX);
      name = known;
    }
    return known;
  }

  /** Leaves all that it holds to be dropped in the background. */
  public void abandon() {
    name = null;
    actions.clear();
  }

  public boolean holds(String storedName) {
    String own = name;
    return own != null && storedName.startsWith(Namespace.storedName(own, ""));
  }

  public boolean actsOnCommit() {
    return name != null
        && actions.stream().anyMatch(it -> it.onCommit != Statement.OnCommit.PRESERVE_ROWS);
  }

  /** For each of its tables, oldest first, what a commit does to it. Some may be gone. */
  public List<Action> actions() {
    return actions;
  }
}
