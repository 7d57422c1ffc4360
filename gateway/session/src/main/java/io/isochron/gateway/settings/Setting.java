package io.isochron.gateway.settings;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The settings that a session has. Each knows the values that it takes. */
@SuppressWarnings("ImmutableEnumChecker") // The checks are pure functions.
public enum Setting {
  LABEL("label", "", SettingValues::shortText),
  FINGERPRINT("fingerprint", "", SettingValues::shortText),
  DELTA("delta", "latest", SettingValues.numberOr("latest")),
  READ_MODE("read_mode", "latest", SettingValues.either("latest", "monotonic")),
  MIN_DELTA("min_delta", "0", SettingValues::wholeNumber),
  ENGINE("engine", "auto", value -> value.toLowerCase(Locale.ROOT)),
  WRITE("write", "", SettingValues.numberOr("")),
  WRITE_PART("write_part", "", SettingValues.numberOr("")),
  REPLACED_TABLE("replaced_table", "", SettingValues::numbers),
  OWN_CHANGES("own_changes", "refused", SettingValues.either("refused", "visible")),
  ROLE("role", "none", SettingValues::shortText),
  MAX_WAIT("max_wait", "30s", SettingValues::span),
  IDLE_IN_TRANSACTION("idle_in_transaction_session_timeout", "5min", SettingValues::span),
  STATEMENT_TIMEOUT("statement_timeout", "0", SettingValues::span),
  LOCK_TIMEOUT("lock_timeout", "0", SettingValues::span),
  SEARCH_PATH("search_path", "\"$user\", public", SchemaList::checked),
  TIME_ZONE("TimeZone", "UTC", SettingValues::zone),
  DEFAULT_READ_ONLY("default_transaction_read_only", "off", SettingValues::onOrOff),
  READ_ONLY("transaction_read_only", "off", SettingValues::onOrOff),
  DEFAULT_ISOLATION("default_transaction_isolation", "repeatable read", SettingValues::isolation),
  ISOLATION("transaction_isolation", "repeatable read", SettingValues::isolation),
  APPLICATION_NAME("application_name", "", SettingValues::shortText),

  // Drivers and tools set these. They take only the values that describe what we do anyway.
  CLIENT_ENCODING(
      "client_encoding", "UTF8", SettingValues.only("utf-?8|'utf-?8'|unicode|sql_ascii", "UTF8")),
  DATE_STYLE("DateStyle", "ISO, MDY", SettingValues.only("iso(, *mdy)?|mdy", "ISO, MDY")),
  INTERVAL_STYLE("IntervalStyle", "postgres", SettingValues.only("postgres", "postgres")),
  FLOAT_DIGITS("extra_float_digits", "1", SettingValues.only("[123]", "1")),
  STANDARD_STRINGS("standard_conforming_strings", "on", SettingValues.only("on|true", "on")),
  BYTEA_OUTPUT("bytea_output", "hex", SettingValues.only("hex", "hex")),
  SYNCHRONOUS_COMMIT("synchronous_commit", "on", _ -> "on"),
  ROW_SECURITY("row_security", "on", SettingValues::onOrOff),
  CHECK_FUNCTION_BODIES("check_function_bodies", "on", SettingValues::onOrOff),
  SYNCHRONIZE_SEQSCANS("synchronize_seqscans", "off", _ -> "off"),
  XML_OPTION("xmloption", "content", SettingValues.only("content", "content")),
  TRANSACTION_TIMEOUT("transaction_timeout", "0", SettingValues.only("0", "0")),
  ESCAPE_STRING_WARNING("escape_string_warning", "off", _ -> "off"),
  DEFAULT_TABLESPACE("default_tablespace", "", SettingValues.only("|pg_default", "")),
  DEFAULT_TABLE_ACCESS_METHOD(
      "default_table_access_method", "heap", SettingValues.only("heap", "heap")),
  DEFAULT_WITH_OIDS("default_with_oids", "off", SettingValues.only("off|false", "off")),
  JIT("jit", "off", _ -> "off"),
  CLIENT_MIN_MESSAGES("client_min_messages", "notice", SettingValues::shortText),
  PASSWORD_ENCRYPTION(
      "password_encryption", "scram-sha-256", SettingValues.only("scram-sha-256", "scram-sha-256")),

  SERVER_VERSION("server_version", "15.0"),
  SERVER_VERSION_NUM("server_version_num", "150000"),
  SERVER_ENCODING("server_encoding", "UTF8"),
  INTEGER_DATETIMES("integer_datetimes", "on"),
  IN_HOT_STANDBY("in_hot_standby", "off"),
  IS_SUPERUSER("is_superuser", "on"),
  MAX_INDEX_KEYS("max_index_keys", "32"),
  BLOCK_SIZE("block_size", "8192"),
  LC_COLLATE("lc_collate", "C"),
  LC_CTYPE("lc_ctype", "C"),
  MAX_IDENTIFIER_LENGTH("max_identifier_length", "63");

  /** Those that PostgreSQL sends to the client whenever they change. */
  static final Set<Setting> REPORTED =
      EnumSet.of(
          APPLICATION_NAME,
          CLIENT_ENCODING,
          DATE_STYLE,
          DEFAULT_READ_ONLY,
          IN_HOT_STANDBY,
          INTEGER_DATETIMES,
          INTERVAL_STYLE,
          IS_SUPERUSER,
          SERVER_ENCODING,
          SERVER_VERSION,
          STANDARD_STRINGS,
          TIME_ZONE);

  private final String sqlName;
  private final String initial;
  private final @Nullable UnaryOperator<String> check;

  Setting(String sqlName, String fixed) {
    this(sqlName, fixed, null);
  }

  Setting(String sqlName, String initial, @Nullable UnaryOperator<String> check) {
    this.sqlName = sqlName;
    this.initial = initial;
    this.check = check;
  }

  public static Optional<Setting> find(String name) {
    return Arrays.stream(values()).filter(it -> it.sqlName.equalsIgnoreCase(name)).findFirst();
  }

  public static Setting named(String name) {
    return find(name).orElseThrow(() -> unknown(name));
  }

  static IsochronException unknown(String name) {
    return SqlState.UNDEFINED_OBJECT.error("unrecognized configuration parameter \"" + name + "\"");
  }

  /** Whether it is a name such as {@code app.tenant}, which any client may give any text. */
  public static boolean isCustom(String name) {
    return name.indexOf('.') > 0;
  }

  /** The one spelling of a setting's name, or an error. */
  public static String nameOf(String name) {
    return isCustom(name) ? name.toLowerCase(Locale.ROOT) : named(name).sqlName;
  }

  /** Whether a value of {@code delta} is a name, and neither a number nor {@code latest}. */
  public static boolean namesTag(String value) {
    return !value.equalsIgnoreCase(DELTA.initial) && !value.matches("[-+.\\d\\s]*");
  }

  public String sqlName() {
    return sqlName;
  }

  String initial() {
    return initial;
  }

  /** The value as SHOW gives it, or an error if this setting cannot take it. */
  String checked(String value) {
    if (check == null) {
      throw SqlState.CANNOT_CHANGE_SETTING.error("parameter \"" + sqlName + "\" cannot be changed");
    }
    try {
      return check.apply(value);
    } catch (IsochronException e) {
      throw e.state()
          .error("invalid value for parameter \"%s\": %s".formatted(sqlName, e.getMessage()), e);
    }
  }
}
