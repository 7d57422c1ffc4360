package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the user has said about the files. What is null must show in a file itself, if it matters.
 *
 * @param header whether each file has a line of column names
 * @param columns the name of each column in the files, or {@code -} to leave it out; may be empty
 * @param skip the lines to pass over at the start of each file
 * @param trim whether to drop the blanks around text that is not quoted
 * @param nullText a word for NULL, besides an empty cell
 * @param emptyIsNull whether {@code ""} in a column of text is NULL
 * @param zone of a TIMESTAMPTZ that names none
 * @param asWritten whether to load what looks like a total, a second header or a rounded number,
 *     and to read a doubtful local time as PostgreSQL does
 * @param ignoredFolders the names in folders such as {@code year=2027} that stand for no column
 */
public record Dialect(
    boolean header,
    List<String> columns,
    int skip,
    Charset encoding,
    @Nullable Character delimiter,
    @Nullable Boolean trim,
    @Nullable String nullText,
    @Nullable Boolean emptyIsNull,
    @Nullable DecimalMark decimal,
    @Nullable DateOrder dateOrder,
    ZoneId zone,
    boolean asWritten,
    @Nullable Quotes quotes,
    List<String> ignoredFolders) {

  /** With nothing said about quotes or folders. */
  public Dialect(
      boolean header,
      List<String> columns,
      int skip,
      Charset encoding,
      @Nullable Character delimiter,
      @Nullable Boolean trim,
      @Nullable String nullText,
      @Nullable Boolean emptyIsNull,
      @Nullable DecimalMark decimal,
      @Nullable DateOrder dateOrder,
      ZoneId zone,
      boolean asWritten) {
    this(
        header,
        columns,
        skip,
        encoding,
        delimiter,
        trim,
        nullText,
        emptyIsNull,
        decimal,
        dateOrder,
        zone,
        asWritten,
        null,
        List.of());
  }

  /** How a quote is written inside a quoted cell, or that no cell is quoted. */
  public enum Quotes {
    DOUBLED,
    BACKSLASH,
    NONE
  }

  /** What stands between the whole part of a number and its fraction. */
  public enum DecimalMark {
    POINT,
    COMMA
  }

  /** The order of day, month and year in a date such as 03/04/05. */
  public enum DateOrder {
    DMY,
    MDY,
    YMD
  }

  /** With nothing said but whether there is a header. */
  public static Dialect of(boolean header) {
    return of(header, List.of());
  }

  /** The same, and what the columns are. */
  public static Dialect of(boolean header, List<String> columns) {
    return new Dialect(
        header, columns, 0, UTF_8, null, null, null, null, null, null, ZoneOffset.UTC, false);
  }

  /**
   * Equal for two dialects only if they read every file alike. It is kept with a delta for ever.
   */
  public String signature() {
    return Arrays.asList(
                header,
                columns,
                skip,
                encoding,
                delimiter,
                trim,
                nullText,
                emptyIsNull,
                decimal,
                dateOrder,
                zone)
            .toString()
        + (asWritten ? " as written" : "")
        + (quotes == null ? "" : " quotes " + quotes)
        + (ignoredFolders.isEmpty() ? "" : " ignoring " + ignoredFolders);
  }
}
