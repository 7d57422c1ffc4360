package io.isochron.executor.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.executor.rows.Rows;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/** LIKE, ILIKE and the operators and functions that match regular expressions. */
final class PatternFunctions {
  private static final List<Kind> TWO = List.of(Kind.TEXT, Kind.TEXT);
  private static final List<Kind> THREE = List.of(Kind.TEXT, Kind.TEXT, Kind.TEXT);

  private PatternFunctions() {}

  static void addTo(Overloads table) {
    for (List<Kind> parameters : List.of(TWO, THREE)) {
      table.add("like", parameters, Kind.BOOLEAN, in -> like(in, in.bytes(0), it -> it));
      table.add("ilike", parameters, Kind.BOOLEAN, PatternFunctions::likeInAnyCase);
    }
    table.add("~ regexp_like", TWO, Kind.BOOLEAN, in -> find(in, false, true));
    table.add("!~", TWO, Kind.BOOLEAN, in -> find(in, false, false));
    table.add("~*", TWO, Kind.BOOLEAN, in -> find(in, true, true));
    table.add("!~*", TWO, Kind.BOOLEAN, in -> find(in, true, false));
    table.add("substring", TWO, Kind.TEXT, PatternFunctions::extract);
    table.refuse(
        "substring",
        new Signature(
            THREE,
            _ -> {
              throw SqlState.NOT_SUPPORTED.error(
                  "substring with a pattern of SIMILAR TO is not supported");
            }));
    table.add("regexp_replace", THREE, Kind.TEXT, PatternFunctions::replace);
    table.add(
        "regexp_replace", Collections.nCopies(4, Kind.TEXT), Kind.TEXT, PatternFunctions::replace);
  }

  private static Vector like(Arguments in, BytesVector texts, UnaryOperator<LikePattern> adapt) {
    // A pattern takes four bytes for each of its own, and is copied as it is parsed.
    in.allowance().use(12 * new Rows(in.count(), in.vector(1)).widestRow());
    IntFunction<IntFunction<LikePattern>> byEscape;
    if (in.arity() == 2) {
      IntFunction<LikePattern> patterns =
          in.parsed(1, it -> adapt.apply(new LikePattern(it, "\\")));
      byEscape = _ -> patterns;
    } else {
      byEscape =
          in.parsed(2, escape -> in.parsed(1, it -> adapt.apply(new LikePattern(it, escape))));
    }
    return in.toBooleans(
        row ->
            byEscape
                .apply(row)
                .apply(row)
                .matches(texts.data(), texts.start(row), texts.end(row), in.allowance()));
  }

  private static Vector likeInAnyCase(Arguments in) {
    BytesVector texts = in.bytes(0);
    byte[] lower = TextFunctions.recased(texts.data().clone(), false, false);
    return like(
        in, new BytesVector(lower, texts.offsets(), texts.size()), LikePattern::toLowerCase);
  }

  private static Vector find(Arguments in, boolean anyCase, boolean wanted) {
    IntFunction<Regex> patterns = in.parsed(1, it -> new Regex(it, anyCase, in.allowance()));
    return in.toBooleans(row -> patterns.apply(row).occursIn(in.text(0, row)) == wanted);
  }

  private static Vector extract(Arguments in) {
    IntFunction<Regex> patterns = in.parsed(1, it -> new Regex(it, false, in.allowance()));
    return in.build(
        (row, out) -> {
          String part = patterns.apply(row).extract(in.text(0, row));
          if (part == null) {
            out.appendNull();
          } else {
            ((BytesVector) out).append(part.getBytes(UTF_8));
          }
        });
  }

  private static Vector replace(Arguments in) {
    IntFunction<Regex> exact = in.parsed(1, it -> new Regex(it, false, in.allowance()));
    IntFunction<Regex> anyCase = in.parsed(1, it -> new Regex(it, true, in.allowance()));
    return in.toTexts(
        row -> {
          String flags = in.arity() == 4 ? in.text(3, row) : "";
          if (flags.chars().anyMatch(flag -> flag != 'g' && flag != 'i')) {
            throw SqlState.NOT_SUPPORTED.error("flags other than g and i are not supported");
          }
          return (flags.contains("i") ? anyCase : exact)
              .apply(row)
              .replace(in.text(0, row), in.text(2, row), flags.contains("g"));
        });
  }
}
