package io.isochron.catalog.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.Since;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/**
 * What an event says was done, and to what.
 *
 * @param tables a generation of each table that it is about; none before format 5
 */
public record AuditEvent(
    String kind, String object, String detail, @Since(5) List<Integer> tables) {
  private static final Set<String> OF_ONE_TABLE =
      Set.of(
          "create_table",
          "alter_table",
          "drop_table",
          "restore_table",
          "set_policy",
          "set_engines",
          "truncate_history");
  private static final String BEFORE_TAGGED = " of ";

  /** Events are kept for ever, and the latest of them in the heap. */
  private static final int MOST_DETAIL_BYTES = 4000;

  private static final String RENAMED_FROM = "rename from ";

  public AuditEvent(String kind, String object, String detail) {
    this(kind, object, detail, List.of());
  }

  /** Cuts a long detail short, and ends it with a hash of the whole. */
  public static AuditEvent of(String kind, String object, String detail) {
    byte[] bytes = detail.getBytes(UTF_8);
    if (bytes.length <= MOST_DETAIL_BYTES) {
      return new AuditEvent(kind, object, detail);
    }
    int end = MOST_DETAIL_BYTES;
    while ((bytes[end] & 0xc0) == 0x80) {
      end--; // Inside a character.
    }
    String start = new String(bytes, 0, end, UTF_8);
    return new AuditEvent(
        kind, object, start + "... (" + bytes.length + " bytes, SHA-256 " + sha256(bytes) + ")");
  }

  private static String sha256(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new LinkageError("every JDK has SHA-256", e);
    }
  }

  public static AuditEvent ofRenamedTable(String from, String to) {
    return of("alter_table", to, RENAMED_FROM + from);
  }

  public AuditEvent about(List<Integer> ids) {
    return new AuditEvent(kind, object, detail, ids);
  }

  /** Whether both have the same words. */
  public boolean says(AuditEvent other) {
    return about(other.tables).equals(other);
  }

  /** The tables that its words name, as far as they tell. Those of a purge mean none any more. */
  public List<String> tableNames() {
    if (isOfTag()) {
      return List.of(detail.substring(startOfTagged()).split(", ", -1));
    } else if (kind.equals("revert_delta")) {
      return List.of(object.split(",", -1));
    }
    return OF_ONE_TABLE.contains(kind)
            || !tables.isEmpty() && !kind.equals("purge_table") && !kind.endsWith("_index")
        ? List.of(object)
        : List.of();
  }

  /** The same with only these names, if it is of a kind that lists tables. */
  public AuditEvent naming(List<String> names) {
    if (isOfTag()) {
      return of(kind, object, detail.substring(0, startOfTagged()) + String.join(", ", names));
    }
    return kind.equals("revert_delta") ? of(kind, String.join(",", names), detail) : this;
  }

  private boolean isOfTag() {
    return kind.equals("create_tag") || kind.equals("drop_tag");
  }

  private int startOfTagged() {
    return detail.indexOf(BEFORE_TAGGED) + BEFORE_TAGGED.length();
  }

  /** Whether it is that a table was dropped, and not purged. */
  boolean dropsTable() {
    return kind.equals("drop_table");
  }

  boolean createsTable() {
    return kind.equals("create_table");
  }

  /** Whether it is that a table of this name was dropped or renamed. */
  public boolean freesNameOfTable(String name) {
    return says(ofRenamedTable(name, object))
        || object.equals(name) && (dropsTable() || kind.equals("purge_table"));
  }

  public boolean dropsView(String name) {
    return kind.equals("drop_view") && object.equals(name);
  }

  /** Whether it is that a table was created under this name, or has been given it. */
  public boolean givesNameToTable(String name) {
    return object.equals(name)
        && (createsTable() || kind.equals("alter_table") && detail.startsWith(RENAMED_FROM));
  }
}
