package io.isochron.torture.history;

/** What a history must keep to. {@code docs/guarantees.md} has each in full. */
public enum Rule {
  ACKNOWLEDGED_IS_SAVED,
  REFUSED_IS_NOT_SAVED,
  LABEL_COMMITS_ONCE,
  DELTAS_ARE_IN_SEQUENCE,
  NUMBER_NAMES_ONE_STATE,
  READ_IS_EXACT,
  COUNTS_ARE_EXACT,
  LATEST_IS_FRESH,
  WRITES_KEEP_REAL_ORDER,
  ONE_OPEN_WRITE,
  SNAPSHOT_ISOLATION,
  RETENTION_IS_EXACT,
  ERRORS_ARE_DOCUMENTED
}
