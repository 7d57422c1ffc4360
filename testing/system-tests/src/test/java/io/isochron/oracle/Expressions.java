package io.isochron.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes expressions over some columns, from the forms in {@code expressions.txt}. */
record Expressions(Dice dice, List<Term> columns) {
  private record Form(Family family, boolean mayFail, String sql) {}

  private static final List<Form> FORMS = read();
  private static final Pattern OPERAND = Pattern.compile("\\{(\\w+)}");

  private static List<Form> read() {
    try (InputStream file = Expressions.class.getResourceAsStream("expressions.txt")) {
      return new String(file.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("--"))
          .map(line -> line.split(" +", 2))
          .map(it -> new Form(Family.named(it[0].replace("!", "")), it[0].endsWith("!"), it[1]))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Term any(int depth) {
    return safe(Family.any(dice), depth);
  }

  /** An expression that no value makes fail, so that it does not matter which rows reach it. */
  Term safe(Family family, int depth) {
    if (depth == 0 || dice.oneIn(4)) {
      return dice.oneIn(4) ? literal(family) : column(family);
    }
    List<Form> forms = forms(family, false);
    Family other = Family.any(dice);
    String sql =
        family == Family.BOOL && dice.oneIn(3)
            ? dice.any(
                    "# is [[;not]] null",
                    "# is [[;not]] distinct from #",
                    "# [[;not]] in (#, #, #)")
                .replace("#", "{" + other + "}")
            : dice.oneIn(5)
                ? dice.any(
                        "[[coalesce;greatest;least;nullif]](#, #)",
                        "case when {bool} then # [[;else #]] end",
                        "case {int} when 1 then # when {big} then # end")
                    .replace("#", "{" + family + "}")
                : dice.any(forms).sql;
    return fill(sql, family, operand -> safe(operand, depth - 1));
  }

  /**
   * An expression that may fail. It has no literal among its operands, since PostgreSQL computes
   * what is constant ahead, even if there are no rows, and skips what a NULL makes needless.
   */
  Term risky(Family family, int depth) {
    if (depth == 0) {
      return column(family);
    }
    List<Form> forms = forms(family, true);
    return forms.isEmpty()
        ? column(family)
        : fill(dice.any(forms).sql, family, operand -> risky(operand, dice.below(depth)));
  }

  /** A comparison of a column with constants, which a scan can use to skip rows. */
  String restriction(Term column) {
    Family family = column.family();
    Family other =
        switch (family) {
          case INT, BIG, NUM -> dice.any(List.of(family, family, Family.BIG, Family.NUM));
          case DATE, TS, TZ -> dice.any(List.of(family, family, Family.TS, Family.TZ));
          default -> family;
        };
    String form =
        dice.any(
            "[[=;<;<=;>;>=]] {#}",
            "[[<;<=;>;>=]] {#}",
            "between {#} and {#}",
            "in ({#}, {#}, {#})",
            family == Family.LIST
                ? "= {#}"
                : "[[= any;= any;<> all;< any]] (array[{#}, {#}, {#} ])");
    return fill(column.sql() + " " + form.replace("#", other.name()), Family.BOOL, this::literal)
        .sql();
  }

  Term column(Family family) {
    boolean narrower = family == Family.BIG && dice.oneIn(3);
    List<Term> fitting =
        columns.stream().filter(it -> it.family() == (narrower ? Family.INT : family)).toList();
    if (fitting.isEmpty()) {
      return literal(family);
    }
    Term column = dice.any(fitting);
    return new Term(column.sql(), family, column.plain());
  }

  Term literal(Family family) {
    String value = dice.oneIn(12) ? "null" : family.value(dice, family.widest());
    boolean bare =
        family == Family.INT && value.matches("'\\d+'")
            || family == Family.NUM && value.matches("'\\d+\\.\\d+'");
    return Term.of(bare ? value.replace("'", "") : value + "::" + family.widest(), family);
  }

  private Term fill(String form, Family family, Function<Family, Term> operands) {
    String sql =
        OPERAND
            .matcher(dice.choose(form))
            .replaceAll(
                it -> Matcher.quoteReplacement(operands.apply(Family.named(it.group(1))).sql()));
    return Term.of("(" + sql + ")", family);
  }

  private static List<Form> forms(Family family, boolean mayFail) {
    return FORMS.stream().filter(it -> it.family == family && it.mayFail == mayFail).toList();
  }
}
