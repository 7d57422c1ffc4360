package io.isochron.host.copy;

import io.isochron.catalog.state.Node;
import io.isochron.nodeapi.Families;
import java.util.function.Predicate;

/**
 * The peers that a copy takes versions from.
 *
 * @param able the only ones that may be asked
 */
record Sources(Kinship preferred, Predicate<Node> able) {
  static final Sources USUAL = new Sources(Kinship.OWN_FAMILY, _ -> true);

  /** Whom to ask as long as they answer. */
  enum Kinship {
    /** A copy built from another family would repeat its mistakes, and then vouch for them. */
    OWN_FAMILY,
    /** The kin of a disputed copy are suspect too. */
    OTHER_FAMILIES,
    /** For a copy that is waited for, and that is compared with its own family afterwards. */
    ANY;

    boolean holds(String engine, String other) {
      return this == ANY || Families.areKin(engine, other) == (this == OWN_FAMILY);
    }
  }
}
