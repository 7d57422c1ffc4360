package io.isochron.gateway.session;

import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Namespace;
import io.isochron.sql.statement.Statement;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The schema of one session's temporary tables. They are tables of the cluster like any other. The
 * name says which run of which gateway it belongs to, and is never used again.
 */
public final class TemporarySchema {

  private final Cluster cluster;
  private final Map<Integer, Statement.OnCommit> actions = new HashMap<>();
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
        && actions.values().stream().anyMatch(it -> it != Statement.OnCommit.PRESERVE_ROWS);
  }

  /**
   * What a commit does to each of its tables, by id. Some may be gone, and a table that never
   * committed leaves its id to another, so each new table must be put here.
   */
  public Map<Integer, Statement.OnCommit> actions() {
    return actions;
  }
}
