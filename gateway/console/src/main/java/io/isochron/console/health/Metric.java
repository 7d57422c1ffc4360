package io.isochron.console.health;

import java.util.Locale;

/** Every metric of our own. Each has one label at most. */
public enum Metric {
  READY("", "1 if the readiness check passes."),
  TROUBLES("", "Things that are stuck. The node's log and its readiness check describe them."),
  LAST_DELTA("", "The latest delta that the node knows of."),
  DISK_FREE_BYTES("", "Space left on the data folder's file system."),
  DISK_SIZE_BYTES("", "The size of the data folder's file system."),

  CATALOG_LEADER("", "1 if this member leads the catalog."),
  NODE_UP("peer", "1 if the catalog's leader hears from the node."),
  OPEN_WRITES("", "Writes that have neither committed nor rolled back."),
  OLDEST_WRITE_SECONDS("", "How long the oldest open write has been open."),
  UNRELEASED_WRITES("", "Committed writes that some copy has yet to checkpoint."),
  STANDBY_LAG_SECONDS(
      "", "On a standby, how long ago it last had all that its primary had; else 0."),
  UPGRADE_PENDING("", "1 if the cluster's version is below that of the leader's release."),
  COLD_BYTES("", "The size of all cold history."),
  DAMAGED_COLD_FILES("", "Files of cold history that are missing or fail their checksum."),

  COPIES("state", "The node's copies of shards, by their state in sys.shards."),
  APPLY_LAG_SECONDS(
      "", "The age of the oldest delta that one of the node's copies has yet to apply."),
  DISK_DAYS_LEFT("", "Until the disk is too full for a write, at its rate of the last day."),
  STAGES_CROWDED("", "1 if the node's committed stages have outgrown their budget."),

  SESSIONS("", "Open SQL sessions."),
  POINT_READ_SECONDS("", "Reads of one row by its key that were answered, timed in the gateway."),
  ROWS_RECEIVED("", "Changed rows taken from clients, whether or not their write commits."),
  ERRORS("sqlstate", "Errors sent to clients.");

  private final String label;
  private final String help;

  Metric(String label, String help) {
    this.label = label;
    this.help = help;
  }

  /** Without the {@code _total} that a counter is given when it is written. */
  public String fullName() {
    return "isochron_" + name().toLowerCase(Locale.ROOT);
  }

  public boolean isCounter() {
    return this == ROWS_RECEIVED || this == ERRORS;
  }

  /** Empty if it has none. */
  public String label() {
    return label;
  }

  public String help() {
    return help;
  }
}
