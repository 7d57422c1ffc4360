package io.isochron.oracle;

import java.util.List;
import java.util.stream.Collectors;

/** Makes aggregates and window functions whose values do not depend on the order of rows. */
record Summaries(Dice dice, Expressions over) {
  /** PostgreSQL rounds a sum of doubles at each step, so these are ones that add exactly. */
  private static final String EXACT_DOUBLE =
      "case when abs(#) < 1e9 then round(# * 4) / 4 + 0 when abs(#) >= 'Infinity' then # end";

  Term aggregate(boolean mayBeDistinct) {
    Term value = over.any(dice.below(3));
    Family family = value.family();
    String distinct = mayBeDistinct && dice.oneIn(4) ? "distinct " : "";
    String argument = distinct + (distinct.isEmpty() ? value : value.plainly()).sql();
    Term call;
    if (dice.oneIn(4) || family == Family.UUID || family == Family.BYTES || family == Family.JSON) {
      call =
          Term.of(dice.oneIn(3) ? "count(*)" : "count(" + distinct + value.sql() + ")", Family.BIG);
    } else if (mayBeDistinct && dice.oneIn(5)) {
      call = sorted(value.plainly());
    } else if (family == Family.BOOL) {
      call = call("[[bool_and;bool_or;every]]", argument, family);
    } else if (dice.oneIn(3) || family.compareTo(Family.DBL) > 0) {
      call = call("[[min;max]]", distinct + value.plainly().sql(), family);
    } else if (family == Family.DBL) {
      call = call("[[sum;avg]]", distinct + EXACT_DOUBLE.replace("#", value.sql()), family);
    } else if (dice.oneIn(3)) {
      call = call("[[avg;avg;avg;var_pop;var_samp;stddev]]", argument, Family.NUM);
    } else if (family == Family.BIG) {
      call = call("sum", argument + "::bigint", Family.NUM);
    } else {
      call = call("sum", argument, family == Family.INT ? Family.BIG : family);
    }
    String filter = " filter (where " + over.safe(Family.BOOL, 2).sql() + ")";
    return dice.oneIn(4) ? call.named(call.sql() + filter) : call;
  }

  private Term sorted(Term value) {
    String order = value.sql() + dice.choose("[[; desc]]");
    String fraction = dice.choose("([[0;0.25;0.5;0.9;1]]) within group (order by ") + order + ")";
    return switch (dice.below(value.family() == Family.INT ? 3 : 2)) {
      case 0 ->
          Term.of(
              "string_agg(%s::text, ',' order by %s)".formatted(value.sql(), order), Family.TEXT);
      case 1 -> value.named("percentile_disc" + fraction);
      default -> Term.of("percentile_cont" + fraction, Family.DBL);
    };
  }

  private Term call(String names, String argument, Family family) {
    return Term.of(dice.choose(names) + "(" + argument + ")", family);
  }

  /** A function that gives peers the same value. */
  Term windowOverPeers() {
    Term call =
        switch (dice.below(4)) {
          case 0 -> call("[[rank;dense_rank]]", "", Family.BIG);
          case 1 -> call("[[percent_rank;cume_dist]]", "", Family.DBL);
          default -> aggregate(false);
        };
    String frame = "[[;; range between current row and unbounded following; range current row]]";
    return window(call, dice.oneIn(4) ? "" : "order by " + sortKey() + dice.choose(frame));
  }

  /**
   * A function that depends on each row's place, which {@code identity} decides among peers.
   *
   * @param fewRows whether every row's text may hold that of all the others
   */
  Term windowOverRows(List<Term> identity, boolean fewRows) {
    Term value = over.any(1);
    Term call =
        switch (dice.below(8)) {
          case 0 -> Term.of(dice.any("row_number()", "ntile(3)"), Family.BIG);
          case 1 ->
              call("[[lag;lead]]", value.sql() + dice.choose("[[;, 2;, 0;, -1]]"), value.family());
          case 2 ->
              call(
                  "[[lag;lead]]",
                  value.sql() + ", 1, " + over.column(value.family()).sql(),
                  value.family());
          case 3 -> call("[[first_value;last_value]]", value.sql(), value.family());
          case 4 -> call("nth_value", value.sql() + ", 2", value.family());
          case 5 -> call("string_agg", over.column(Family.TEXT).sql() + ", ','", Family.TEXT);
          default -> aggregate(false);
        };
    String frame =
        dice.any(
            "",
            " rows between [[unbounded;2]] preceding and [[current row;1 preceding;1 following]]",
            " rows between [[current row;1 following]] and [[3;unbounded]] following");
    if (!fewRows && call.sql().startsWith("string_agg")) {
      frame = frame.isEmpty() ? " rows 9 preceding" : frame.replace("unbounded", "9");
    }
    String order =
        identity.stream()
            .map(it -> it.plain() ? it.sql() : it.sql() + "::text")
            .collect(Collectors.joining(", "));
    return window(call, "order by " + sortKey() + ", " + order + dice.choose(frame));
  }

  private String sortKey() {
    return over.any(1).sql() + dice.choose("[[;; desc]][[;;; nulls first; nulls last]]");
  }

  private Term window(Term call, String order) {
    String partition = dice.oneIn(3) ? "" : "partition by " + over.any(1).sql() + " ";
    return call.named(call.sql() + " over (" + partition + order + ")");
  }
}
