package io.isochron.gateway.settings;

import io.isochron.core.error.SqlState;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One session's settings. A rollback undoes SET, and either end of a transaction SET LOCAL. */
public final class SessionSettings {
  private final Consumer<String> checkEngine;
  private final Consumer<String> checkRole;
  private final Predicate<@Nullable String> isSuperuser;
  private final ToLongFunction<String> taggedDelta;
  private final BooleanSupplier hasFixedMode;
  private Settings atConnect;
  private Settings afterRollback;
  private Settings afterCommit;
  private Settings current;

  /**
   * Begins with the settings that the client connected with, to which RESET returns.
   *
   * @param checkEngine throws unless the cluster has an engine of that name
   * @param checkRole throws unless the user may take a role
   * @param isSuperuser says that of a role, or for null of the user
   * @param taggedDelta gives a tag's delta, or throws
   * @param hasFixedMode whether it is too late for the transaction to change its isolation, or to
   *     stop being read-only
   */
  public SessionSettings(
      Settings initial,
      Map<String, String> startup,
      Consumer<String> checkEngine,
      Consumer<String> checkRole,
      Predicate<@Nullable String> isSuperuser,
      ToLongFunction<String> taggedDelta,
      BooleanSupplier hasFixedMode) {
    this.hasFixedMode = hasFixedMode;
    this.taggedDelta = taggedDelta;
    this.checkEngine = checkEngine;
    this.checkRole = checkRole;
    this.isSuperuser = isSuperuser;
    atConnect = with(initial, Setting.ROLE, initial.get(Setting.ROLE));
    afterRollback = atConnect;
    afterCommit = atConnect;
    current = atConnect;
    startup.forEach(
        (name, value) -> {

          // A login does not wait for the catalog, and the tag may just have been made anew
          // elsewhere.
          if (name.equalsIgnoreCase(Setting.DELTA.sqlName()) && Setting.namesTag(value)) {
            throw SqlState.NOT_SUPPORTED.error(
                "a tag cannot be a connection option; give its delta's number, or run SET delta");
          }
          set(name, value, false);
        });
    commit();
    atConnect = current;
  }

  /** A value as it is kept for a user's default, or an error if no session could begin with it. */
  public static String checkedDefault(Setting setting, String value, Consumer<String> checkEngine) {
    if (EnumSet.of(Setting.WRITE, Setting.READ_ONLY, Setting.ISOLATION).contains(setting)) {
      throw SqlState.INVALID_PARAMETER.error(
          "parameter \"%s\" is for one transaction, and cannot be a user's default"
              .formatted(setting.sqlName()));
    }
    Settings tried = Settings.initial(false).with(setting, value);
    Optional.ofNullable(tried.readOptions().engine()).ifPresent(checkEngine);
    return tried.get(setting);
  }

  /** No rollback or RESET undoes this. */
  public void setInHotStandby(boolean is) {
    if (current.isInHotStandby() != is) {
      atConnect = atConnect.inHotStandby(is);
      afterRollback = afterRollback.inHotStandby(is);
      afterCommit = afterCommit.inHotStandby(is);
      current = current.inHotStandby(is);
    }
  }

  public Settings current() {
    return current;
  }

  /** Whether the open transaction has given a setting another value. */
  public boolean hasChanged(Setting setting) {
    return !current.get(setting).equals(afterRollback.get(setting));
  }

  /** As for a {@link Setting}, by a name that may be a custom one. */
  public void set(String name, @Nullable String value, boolean local) {
    if (!Setting.isCustom(name)) {
      set(Setting.named(name), value, local);
      return;
    }
    String given = value == null ? atConnect.find(name).orElse("") : value;
    current = current.with(name, given);
    afterCommit = afterCommit.with(name, local ? afterCommit.find(name).orElse("") : given);
  }

  /** A null value resets the setting. */
  public void set(Setting setting, @Nullable String value, boolean local) {
    String given = value == null ? atConnect.get(setting) : value;
    if (setting == Setting.DELTA && Setting.namesTag(given)) {
      given = Long.toString(taggedDelta.applyAsLong(given));
    }
    // A default counts from the next transaction on.
    Settings next =
        with(
            setting == Setting.DEFAULT_READ_ONLY || setting == Setting.DEFAULT_ISOLATION
                ? keepingMode(current)
                : current,
            setting,
            given);
    if (setting == Setting.READ_ONLY
        && next.isInHotStandby()
        && !next.inHotStandby(false).isReadOnly()) {
      throw SqlState.NOT_SUPPORTED.error("cannot set transaction read-write mode during recovery");
    }
    if (current.isReadOnly() && !next.isReadOnly() && hasFixedMode.getAsBoolean()) {
      throw SqlState.ACTIVE_TRANSACTION.error(
          "transaction read-write mode must be set before any query or savepoint");
    }
    if (!current.get(Setting.ISOLATION).equals(next.get(Setting.ISOLATION))
        && hasFixedMode.getAsBoolean()) {
      throw SqlState.ACTIVE_TRANSACTION.error(
          "SET TRANSACTION ISOLATION LEVEL must be called before any query or savepoint");
    }
    String engine = next.readOptions().engine();
    if (setting == Setting.ENGINE && engine != null) {
      checkEngine.accept(engine);
    }
    String role = next.role();
    if (setting == Setting.ROLE && role != null && value != null) {
      checkRole.accept(role);
    }
    current = next;
    if (!local && setting != Setting.READ_ONLY && setting != Setting.ISOLATION) {
      afterCommit = with(afterCommit, setting, given);
    }
  }

  private Settings with(Settings others, Setting setting, String value) {
    Settings next = others.with(setting, value);
    return setting == Setting.ROLE ? next.asSuperuser(isSuperuser.test(next.role())) : next;
  }

  /** As in PostgreSQL, the role stays. */
  public void resetAll() {
    afterCommit = with(atConnect, Setting.ROLE, afterCommit.get(Setting.ROLE));
    current = keepingMode(with(atConnect, Setting.ROLE, current.get(Setting.ROLE)));
  }

  private Settings keepingMode(Settings others) {
    return others
        .with(Setting.READ_ONLY, current.get(Setting.READ_ONLY))
        .with(Setting.ISOLATION, current.get(Setting.ISOLATION));
  }

  /** What brings the settings back to how they are now, within the same transaction. */
  public Runnable savepoint() {
    Settings lasting = afterCommit;
    Settings now = current;
    return () -> {
      afterCommit = lasting;
      current = now;
    };
  }

  /** Unlike other settings, this mode ends with the savepoint under which it was set. */
  public void restoreReadOnly(boolean readOnly) {
    if (current.isReadOnly() != readOnly) {
      current = current.with(Setting.READ_ONLY, Boolean.toString(readOnly));
    }
  }

  public void commit() {
    afterRollback = afterCommit;
    current = afterCommit;
  }

  public void rollBack() {
    afterCommit = afterRollback;
    current = afterRollback;
  }
}
