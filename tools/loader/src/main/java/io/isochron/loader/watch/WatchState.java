package io.isochron.loader.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.config.TextFiles;
import io.isochron.core.error.SqlState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * What a watched folder remembers, so that every loader that takes it over gives the same labels.
 *
 * @param labels what each label begins with, before a slash and the delivery's name
 * @param last the greatest name that has been loaded, or empty
 */
record WatchState(String table, String labels, String last) {
  private static final String KIND = "isochron watch 1\n";
  private static final int CHECKSUM_CHARS = 9;

  /** Names may hold line breaks, but never this. */
  private static final String END = "\0";

  /** Reads the file, or else makes one with labels that no other folder has. */
  static WatchState open(Path file, String table, String labels) {
    if (Files.notExists(file)) {
      String own = labels.isEmpty() ? "watch-" + UUID.randomUUID() : labels;
      new WatchState(table, own, "").write(file);
    }
    WatchState state = read(file);
    if (!state.table.equals(table) || !labels.isEmpty() && !state.labels.equals(labels)) {
      throw SqlState.INVALID_PARAMETER.error(
          "this folder has been watched for the table \"%s\" with --label %s; use another folder, or delete %s to begin anew"
              .formatted(state.table, state.labels, file));
    }
    return state;
  }

  private static WatchState read(Path file) {
    String text = TextFiles.read(file);
    String body = text.substring(Math.min(text.length(), KIND.length() + CHECKSUM_CHARS));
    if (!text.equals(KIND + checksum(body) + body)) {
      throw SqlState.DAMAGED.error(
          "%s is damaged, or of a later release; once sys.deltas shows what has been loaded, delete it to begin anew"
              .formatted(file));
    }
    String[] fields = body.split(END, -1);
    return new WatchState(fields[0], fields[1], fields[2]);
  }

  void write(Path file) {
    String body = String.join(END, table, labels, last);
    TextFiles.write(file, KIND + checksum(body) + body);
  }

  private static String checksum(String body) {
    CRC32C sum = new CRC32C();
    sum.update(body.getBytes(UTF_8));
    return HexFormat.of().toHexDigits((int) sum.getValue()) + "\n";
  }

  String labelOf(String name) {
    return labels + "/" + name;
  }

  WatchState after(String name) {
    return Inbox.ORDER.compare(name, last) > 0 ? new WatchState(table, labels, name) : this;
  }
}
