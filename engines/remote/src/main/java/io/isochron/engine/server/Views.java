package io.isochron.engine.server;

import java.util.List;

/**
 * The views or functions through which a server's own users read a namespace. Each takes a delta,
 * and fails unless what {@link #advance} last recorded for its shape, and each store's mark, cover
 * that delta.
 */
public interface Views {
  /** Those that the server has. */
  List<TableView.Stamp> defined();

  /**
   * Makes one, or replaces that of the same signature.
   *
   * @throws io.isochron.core.error.IsochronException if its name is another's, which is left alone
   */
  void define(TableView view);

  void withdraw(TableView.Stamp view);

  /** Records each one's deltas, and what its stores must have applied. */
  void advance(List<TableView> views);
}
