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
    String form =
        switch (family) {
          case NUM -> "round(%s, 3)";
          case CHR -> "(%s)::character(7)";
          case REAL -> "(%s + 0::real)";
          case JSON -> "to_jsonb(%s::text)";
          default -> "(%s + 0)";
        };
    return plain ? this : new Term(form.formatted(sql), family, true);
  }

  Term named(String name) {
    return new Term(name, family, plain);
  }

  static String list(List<Term> terms) {
    return terms.stream().map(Term::sql).collect(Collectors.joining(", "));
  }
}
