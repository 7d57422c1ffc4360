package io.isochron.catalog.state;

/**
 * The deltas at which a view, since dropped, could hide a relation further along a search path.
 *
 * @param until the first at which it did not
 */
public record FormerView(String name, long since, long until) {
  public boolean had(String wanted, long delta) {
    return name.equals(wanted) && since <= delta && delta < until;
  }
}
