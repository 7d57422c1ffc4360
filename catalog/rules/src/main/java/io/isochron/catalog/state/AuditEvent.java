package io.isochron.catalog.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** What an event says was done, and to what. */
public record AuditEvent(String kind, String object, String detail) {
  /** Events are kept for ever, and the latest of them in the heap. */
  private static final int MOST_DETAIL_BYTES = 4000;

  private static final String RENAMED_FROM = "rename from ";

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

  /** Whether it is that a table was dropped, and not purged. */
  boolean dropsTable() {
    return kind.equals("drop_table");
  }

  boolean createsTable() {
    return kind.equals("create_table");
  }

  /** Whether it is that a table of this name was dropped or renamed. */
  public boolean freesNameOfTable(String name) {
    return equals(ofRenamedTable(name, object))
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
