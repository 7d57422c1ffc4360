package io.isochron.pgvalues;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The options of one COPY, checked as PostgreSQL checks them.
 *
 * @param defaultText the field that stands for its column's default, if any does
 * @param rejectLimit how many rows with a bad value may be skipped
 * @param endMarker whether a line that is just {@code \.} ends the data; not a PostgreSQL option
 * @param strict whether to refuse what PostgreSQL would read by a guess, or with a loss; not its
 *     option either
 * @param quotedEmpty whether a field may be {@code ""}; nor is this
 * @param quote CSV only, like the rest after it
 * @param forceQuote column names, or {@code *} for all, like the other two sets
 */
public record CopyOptions(
    Format format,
    byte delimiter,
    String nullText,
    Header header,
    @Nullable String defaultText,
    long rejectLimit,
    CopyEncoding encoding,
    boolean endMarker,
    boolean strict,
    boolean quotedEmpty,
    byte quote,
    byte escape,
    Set<String> forceQuote,
    Set<String> forceNotNull,
    Set<String> forceNull) {

  /** How rows are laid out. */
  public enum Format {
    TEXT,
    CSV,
    BINARY,
    /** Not PostgreSQL's: see {@link PackedCopy}. */
    PACKED;

    boolean isBinary() {
      return this == BINARY || this == PACKED;
    }
  }

  /** Whether the first line names the columns, and whether a reader checks those names. */
  public enum Header {
    ABSENT,
    PRESENT,
    MATCH
  }

  private static final List<String> CSV_ONLY =
      List.of(
          "end_marker",
          "strict",
          "quoted_empty",
          "quote",
          "escape",
          "force_quote",
          "force_not_null",
          "force_null");
  private static final Set<String> OTHERS =
      Set.of(
          "format",
          "delimiter",
          "null",
          "header",
          "encoding",
          "freeze",
          "on_error",
          "log_verbosity",
          "default",
          "reject_limit");

  /** Reads options by their lower-case names. One given without a value has {@code ["true"]}. */
  public static CopyOptions of(Map<String, List<String>> given) {
    for (String name : given.keySet()) {
      if (!OTHERS.contains(name) && !CSV_ONLY.contains(name)) {
        throw SqlState.SYNTAX_ERROR.error("option \"" + name + "\" not recognized");
      }
    }
    Format format = format(single(given, "format", "text"));
    boolean csv = format == Format.CSV;
    for (String name : CSV_ONLY) {
      refuse(
          !csv && given.containsKey(name),
          SqlState.NOT_SUPPORTED,
          "COPY " + name.replace('_', ' ') + " available only in CSV mode");
    }
    Header header = header(single(given, "header", "false"));
    if (format.isBinary()) {
      refuse(given.containsKey("delimiter"), SqlState.SYNTAX_ERROR, notInBinary("DELIMITER"));
      refuse(given.containsKey("null"), SqlState.SYNTAX_ERROR, notInBinary("NULL"));
      refuse(given.containsKey("default"), SqlState.SYNTAX_ERROR, notInBinary("DEFAULT"));
      refuse(header != Header.ABSENT, SqlState.NOT_SUPPORTED, notInBinary("HEADER"));
    }
    CopyEncoding encoding = CopyEncoding.named(single(given, "encoding", "utf8"));
    byte quote = character(given, "quote", '"');
    CopyOptions options =
        new CopyOptions(
            format,
            character(given, "delimiter", csv ? ',' : '\t'),
            single(given, "null", csv ? "" : "\\N"),
            header,
            given.containsKey("default") ? single(given, "default", "") : null,
            rejectLimit(given, format),
            format.isBinary() ? CopyEncoding.named("utf8") : encoding,
            flag(given, "end_marker", true),
            flag(given, "strict", false),
            flag(given, "quoted_empty", true),
            quote,
            character(given, "escape", (char) quote),
            Set.copyOf(given.getOrDefault("force_quote", List.of())),
            Set.copyOf(given.getOrDefault("force_not_null", List.of())),
            Set.copyOf(given.getOrDefault("force_null", List.of())));
    options.requireUnambiguous();
    return options;
  }

  private static long rejectLimit(Map<String, List<String>> given, Format format) {
    String onError = single(given, "on_error", "stop");
    boolean ignores = onError.equalsIgnoreCase("ignore");
    refuse(
        !ignores && !onError.equalsIgnoreCase("stop"),
        SqlState.INVALID_PARAMETER,
        "COPY ON_ERROR \"" + onError + "\" not recognized");
    refuse(
        ignores && format.isBinary(),
        SqlState.SYNTAX_ERROR,
        "only ON_ERROR STOP is allowed in BINARY mode");
    if (!given.containsKey("reject_limit")) {
      return ignores ? Long.MAX_VALUE : 0;
    }
    String limit = single(given, "reject_limit", "");
    refuse(
        !limit.matches("0*[1-9][0-9]{0,17}"),
        SqlState.INVALID_PARAMETER,
        "REJECT_LIMIT (" + limit + ") must be greater than zero");
    refuse(
        !ignores,
        SqlState.INVALID_PARAMETER,
        "COPY REJECT_LIMIT requires ON_ERROR to be set to IGNORE");
    return Long.parseLong(limit);
  }

  private void requireUnambiguous() {
    refuse(
        format == Format.TEXT && "\\.abcdefghijklmnopqrstuvwxyz0123456789".indexOf(delimiter) >= 0,
        SqlState.INVALID_PARAMETER,
        "COPY delimiter cannot be \"" + (char) delimiter + '"');
    refuse(
        isCsv() && delimiter == quote,
        SqlState.INVALID_PARAMETER,
        "COPY delimiter and quote must be different");
    requireBare("NULL", nullText);
    if (defaultText != null) {
      requireBare("DEFAULT", defaultText);
      refuse(
          defaultText.equals(nullText),
          SqlState.NOT_SUPPORTED,
          "NULL specification and DEFAULT specification cannot be the same");
    }
  }

  private void requireBare(String option, String marker) {
    refuse(
        marker.contains("\r") || marker.contains("\n"),
        SqlState.INVALID_PARAMETER,
        "COPY "
            + option.toLowerCase(Locale.ROOT)
            + " representation cannot use newline or carriage return");
    refuse(
        marker.indexOf(delimiter) >= 0,
        SqlState.NOT_SUPPORTED,
        "COPY delimiter must not appear in the " + option + " specification");
    refuse(
        isCsv() && marker.indexOf(quote) >= 0,
        SqlState.NOT_SUPPORTED,
        "CSV quote character must not appear in the " + option + " specification");
  }

  /** Refuses once more rows have been skipped than may be. */
  public void requireFewSkipped(long rows) {
    if (rows > rejectLimit) {
      throw SqlState.INVALID_TEXT.error(
          "skipped more than REJECT_LIMIT ("
              + rejectLimit
              + ") rows due to data type incompatibility");
    }
  }

  public boolean isBinary() {
    return format.isBinary();
  }

  boolean isPacked() {
    return format == Format.PACKED;
  }

  boolean isCsv() {
    return format == Format.CSV;
  }

  ValueFormat[] valueFormats(List<DataType> types, ZoneId zone) {
    return types.stream()
        .map(type -> isBinary() ? ValueFormats.binary(type) : ValueFormats.text(type, zone, strict))
        .toArray(ValueFormat[]::new);
  }

  /** For each of the columns, whether the option's set names it. */
  static boolean[] flags(String option, Set<String> named, List<String> columns) {
    for (String name : named) {
      refuse(
          !name.equals("*") && !columns.contains(name),
          SqlState.INVALID_COLUMN_REFERENCE,
          option + " column \"" + name + "\" not referenced by COPY");
    }
    boolean[] flags = new boolean[columns.size()];
    for (int i = 0; i < flags.length; i++) {
      flags[i] = named.contains("*") || named.contains(columns.get(i));
    }
    return flags;
  }

  static void refuse(boolean wrong, SqlState state, String message) {
    if (wrong) {
      throw state.error(message);
    }
  }

  private static String notInBinary(String option) {
    return "cannot specify " + option + " in BINARY mode";
  }

  private static Format format(String name) {
    return switch (name) {
      case "text" -> Format.TEXT;
      case "csv" -> Format.CSV;
      case "binary" -> Format.BINARY;
      case "packed" -> Format.PACKED;
      default ->
          throw SqlState.INVALID_PARAMETER.error("COPY format \"" + name + "\" not recognized");
    };
  }

  private static Header header(String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "false", "off", "0" -> Header.ABSENT;
      case "true", "on", "1" -> Header.PRESENT;
      case "match" -> Header.MATCH;
      default -> throw SqlState.SYNTAX_ERROR.error("header requires a Boolean value or \"match\"");
    };
  }

  private static boolean flag(Map<String, List<String>> given, String name, boolean fallback) {
    String value = single(given, name, String.valueOf(fallback));
    refuse(
        !value.matches("(?i)true|on|1|false|off|0"),
        SqlState.SYNTAX_ERROR,
        name + " requires a Boolean value");
    return value.matches("(?i)true|on|1");
  }

  private static String single(Map<String, List<String>> given, String name, String fallback) {
    List<String> values = given.getOrDefault(name, List.of(fallback));
    refuse(values.size() != 1, SqlState.SYNTAX_ERROR, name + " requires one value");
    return values.getFirst();
  }

  private static byte character(Map<String, List<String>> given, String name, char fallback) {
    byte[] bytes = single(given, name, String.valueOf(fallback)).getBytes(UTF_8);
    refuse(
        bytes.length != 1 || bytes[0] == 0,
        SqlState.NOT_SUPPORTED,
        "COPY " + name + " must be a single one-byte character");
    refuse(
        bytes[0] == '\r' || bytes[0] == '\n',
        SqlState.INVALID_PARAMETER,
        "COPY " + name + " cannot be newline or carriage return");
    return bytes[0];
  }
}
