package io.isochron.oracle;

import java.util.List;
import java.util.stream.Collectors;

/**
 * An expression.
 *
 * @param plain whether its equal values also look the same, so that a group may show any of them
 */
record Term(String sql, Family family, boolean plain) {
  static Term of(String sql, Family family) {
    return new Term(sql, family, !family.isLoose());
  }

  /** The term with one look for each value. */
  Term plainly() {
    return plain
        ? this
        : new Term(
            (family == Family.NUM ? "round(%s, 3)" : "(%s + 0)").formatted(sql), family, true);
  }

  Term named(String name) {
    return new Term(name, family, plain);
  }

  static String list(List<Term> terms) {
    return terms.stream().map(Term::sql).collect(Collectors.joining(", "));
  }
}
