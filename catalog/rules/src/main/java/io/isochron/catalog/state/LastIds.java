package io.isochron.catalog.state;

/**
 * The last ids that have been given out. No drop or rollback lowers them, since a savepoint may
 * bring back what had one. Both are 0 before format 4.
 */
public record LastIds(int view, int type) {
  public static final LastIds NONE = new LastIds(0, 0);

  public LastIds atLeast(LastIds other) {
    return new LastIds(Math.max(view, other.view), Math.max(type, other.type));
  }
}
