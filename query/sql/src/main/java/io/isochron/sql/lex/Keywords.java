package io.isochron.sql.lex;

import java.util.Set;

/** The words that PostgreSQL does not take as the name of a table or a column. */
public final class Keywords {
  public static final Set<String> RESERVED =
      of(
          """
          all analyse analyze and any array as asc asymmetric authorization binary both case cast
          check collate collation column concurrently constraint create cross current_catalog
          current_date current_role current_schema current_time current_timestamp current_user
          default deferrable desc distinct do else end except false fetch for foreign freeze from
          full grant group having ilike in initially inner intersect into is isnull join lateral
          leading left like limit localtime localtimestamp natural not notnull null offset on only
          or order outer overlaps placing primary references returning right select session_user
          similar some symmetric table tablesample then to trailing true union unique user using
          variadic verbose when where window with\
          """);

  /** The other words that PostgreSQL puts in quotes when it writes a name. */
  public static final Set<String> QUOTED =
      of(
          """
          between bigint bit boolean char character coalesce dec decimal exists extract float
          greatest grouping inout int integer interval least national nchar none normalize nullif
          numeric out overlay position precision real row setof smallint substring time timestamp
          treat trim values varchar xmlattributes xmlconcat xmlelement xmlexists xmlforest
          xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable\
          """);

  private Keywords() {}

  /** The words of a text. */
  public static Set<String> of(String words) {
    return Set.of(words.split("\\s+"));
  }
}
