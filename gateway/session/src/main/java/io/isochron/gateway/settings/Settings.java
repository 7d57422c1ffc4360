package io.isochron.gateway.settings;

import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.time.ZoneId;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A value for every setting. Immutable. What statements ask for often is worked out ahead. */
public final class Settings {

  private static final int MOST_CUSTOM = 100;
  private static final int MOST_CUSTOM_CHARACTERS = 16_000;

  private final Map<Setting, String> changed;

  /** Those that clients make up, by their names in lower case. */
  private final Map<String, String> custom;

  private final Map<String, String> reported = new TreeMap<>();
  private final @Nullable Long delta;
  private final @Nullable Long write;
  private final long minDelta;
  private final boolean isMonotonic;
  private final ReadOptions readOptions;
  private final Duration statementTimeout;
  private final Duration idleTimeout;
  private final Duration lockTimeout;
  private final ZoneId zone;
  private final boolean isInHotStandby;
  private final @Nullable String role;
  private final List<String> searchPath;

  private Settings(Map<Setting, String> changed, Map<String, String> custom) {
    this.custom = custom;
    this.changed = changed;
    Setting.REPORTED.forEach(setting -> reported.put(setting.sqlName(), get(setting)));
    delta = number(Setting.DELTA);
    write = number(Setting.WRITE);
    minDelta = Long.parseLong(get(Setting.MIN_DELTA));
    isMonotonic = ifSet(Setting.READ_MODE) != null;
    role = ifSet(Setting.ROLE);
    isInHotStandby = ifSet(Setting.IN_HOT_STANDBY) != null;
    readOptions = new ReadOptions(ifSet(Setting.ENGINE), span(Setting.MAX_WAIT));
    statementTimeout = span(Setting.STATEMENT_TIMEOUT);
    idleTimeout = span(Setting.IDLE_IN_TRANSACTION);
    lockTimeout = span(Setting.LOCK_TIMEOUT);
    zone = SettingValues.parseZone(get(Setting.TIME_ZONE));
    searchPath = SchemaList.names(get(Setting.SEARCH_PATH));
  }

  /** Those of a new connection. */
  public static Settings initial(boolean superuser) {
    return new Settings(new EnumMap<>(Setting.class), Map.of()).asSuperuser(superuser);
  }

  Settings asSuperuser(boolean is) {
    Map<Setting, String> next = new EnumMap<>(changed);
    next.put(Setting.IS_SUPERUSER, is ? "on" : "off");
    return new Settings(next, custom);
  }

  public Settings with(Setting setting, String value) {
    Map<Setting, String> next = new EnumMap<>(changed);
    next.put(setting, setting.checked(value));
    return new Settings(next, custom);
  }

  /** The same by name, which may be a {@linkplain Setting#isCustom custom} one. */
  public Settings with(String name, String value) {
    if (!Setting.isCustom(name)) {
      return with(Setting.named(name), value);
    }
    Map<String, String> next = new HashMap<>(custom);
    next.put(Setting.nameOf(name), value);
    if (next.size() > MOST_CUSTOM
        || next.entrySet().stream()
                .mapToLong(it -> (long) it.getKey().length() + it.getValue().length())
                .sum()
            > MOST_CUSTOM_CHARACTERS) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "a session can have %d settings of its own, of %d characters in all"
              .formatted(MOST_CUSTOM, MOST_CUSTOM_CHARACTERS));
    }
    return new Settings(changed, next);
  }

  /** The value of the setting of a name, if there is one. */
  public Optional<String> find(String name) {
    return Setting.isCustom(name)
        ? Optional.ofNullable(custom.get(Setting.nameOf(name)))
        : Setting.find(name).map(this::get);
  }

  public String get(String name) {
    return find(name).orElseThrow(() -> Setting.unknown(name));
  }

  public String get(Setting setting) {
    boolean isForced = setting == Setting.READ_ONLY && changed.containsKey(Setting.IN_HOT_STANDBY);
    String value = isForced ? "on" : changed.get(setting);
    if (value != null) {
      return value;
    }
    return switch (setting) {
      case READ_ONLY -> get(Setting.DEFAULT_READ_ONLY);
      case ISOLATION -> get(Setting.DEFAULT_ISOLATION);
      default -> setting.initial();
    };
  }

  /** The value, or null if it is the one that a new connection has by default. */
  public @Nullable String ifSet(Setting setting) {
    String value = get(setting);
    return value.equals(setting.initial()) ? null : value;
  }

  private @Nullable Long number(Setting setting) {
    String value = ifSet(setting);
    return value == null ? null : Long.valueOf(value);
  }

  private Duration span(Setting setting) {
    return SettingValues.parseSpan(get(setting));
  }

  /** What the client is kept informed of, by name. */
  public Map<String, String> reported() {
    return reported;
  }

  /** The delta that reads use, or null for the latest. */
  public @Nullable Long delta() {
    return delta;
  }

  /** No read that names no delta is older than this. */
  public long minDelta() {
    return minDelta;
  }

  /** Whether a read need only be as new as what its connection knows of. */
  public boolean isMonotonic() {
    return isMonotonic;
  }

  /** The write that this connection has joined, or null. */
  public @Nullable Long write() {
    return write;
  }

  /** The role that SET ROLE has taken, or null. */
  public @Nullable String role() {
    return role;
  }

  public ReadOptions readOptions() {
    return readOptions;
  }

  /** How long to queue for a table that a longer write holds. */
  public Duration lockTimeout() {
    return lockTimeout;
  }

  public Duration maxWait() {
    return readOptions.maxWait();
  }

  /** Zero is no limit. */
  public Duration statementTimeout() {
    return statementTimeout;
  }

  /** Zero is no limit. */
  public Duration idleTimeout() {
    return idleTimeout;
  }

  public List<String> searchPath() {
    return searchPath;
  }

  public ZoneId zone() {
    return zone;
  }

  /** Whether each statement reads the latest delta. READ UNCOMMITTED is the same. */
  public boolean isReadCommitted() {
    return ifSet(Setting.ISOLATION) != null;
  }

  /** Whether a query sees its own transaction's changes, where by default it is refused. */
  public boolean seesOwnChanges() {
    return ifSet(Setting.OWN_CHANGES) != null;
  }

  /** Whether the cluster takes no writes, which makes every transaction read-only. */
  public boolean isInHotStandby() {
    return isInHotStandby;
  }

  Settings inHotStandby(boolean is) {
    Map<Setting, String> next = new EnumMap<>(changed);
    next.compute(Setting.IN_HOT_STANDBY, (_, _) -> is ? "on" : null);
    return new Settings(next, custom);
  }

  public boolean isReadOnly() {
    return ifSet(Setting.READ_ONLY) != null;
  }

  /** Whether the write makes a table equal to what it is sent. */
  public boolean replaces(int table) {
    return List.of(get(Setting.REPLACED_TABLE).split(",", -1)).contains(Integer.toString(table));
  }
}
