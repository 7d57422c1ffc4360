package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code regclass} or its like is a name or a number just where it is in a real PostgreSQL. */
class ObjectIdAgreementTest extends GatewayTest {
  private static final String USES =
      """
      SELECT @, (@)::text, (@)::varchar(3), text(@), (@)::oid = (@)::oid::text::bigint
      SELECT CASE WHEN n = 1 THEN @ END, CASE WHEN n = 1 THEN 0 ELSE @ END FROM ~ ORDER BY n
      SELECT coalesce(NULL, @), coalesce(@, 0), coalesce(0, @), greatest(@, @), least(@, NULL)
      SELECT coalesce((@)::oid, @) = (@)::oid, nullif(@, 0)::text = (@)::oid::text
      SELECT max(@)::text = (@)::oid::text, count(DISTINCT @) FROM ~
      SELECT @ UNION SELECT @
      SELECT NULL UNION ALL SELECT @ UNION ALL SELECT 0
      SELECT @ INTERSECT SELECT @
      VALUES (@), (NULL)
      SELECT (SELECT @), (SELECT @ FROM ~ WHERE n = o) FROM generate_series(2, 3) o ORDER BY o
      SELECT r, r::text, r = @, r::oid = @, r IN (SELECT @), r IS DISTINCT FROM @ FROM (SELECT @ r) q
      WITH w AS (SELECT @ r, n FROM ~) SELECT r, count(*) FROM w GROUP BY r
      WITH RECURSIVE w (r, i) AS (SELECT @, 1 UNION SELECT r, i + 1 FROM w WHERE i < 2) TABLE w
      SELECT DISTINCT @ FROM ~
      SELECT * FROM (SELECT @ r) a JOIN (SELECT @ r) b USING (r)
      SELECT * FROM (SELECT @ r) a FULL JOIN (SELECT @ r) b USING (r)
      SELECT r || '!', '!' || r, concat(r, 1), concat_ws('-', r, r) FROM (SELECT @ r) q
      SELECT array_agg(@), array_agg(DISTINCT @), array_agg(@)::text, array_agg(@)::text[], array_to_string(array_agg(@), '+') FROM ~
      SELECT ARRAY[@, NULL], ARRAY[@] || @, ARRAY[@] || ARRAY[@], array_append(ARRAY[@], @), (ARRAY[@])[1], ARRAY(SELECT @), ARRAY(SELECT @ WHERE false)
      SELECT array_remove(ARRAY[@, NULL], NULL), array_position(ARRAY[@], @), ARRAY[@] @> ARRAY[@], cardinality(ARRAY[@]), concat(ARRAY[@]), ARRAY[@]::text[]
      SELECT unnest(ARRAY[@, @]), @ = ANY (ARRAY[@]), (@)::oid = ANY (ARRAY[@])
      SELECT * FROM unnest(ARRAY[@])
      SELECT ARRAY[@]::oid[]::regclass[]::oid[] = ARRAY[(@)::oid]
      SELECT to_json(@), to_jsonb(ARRAY[@]), json_build_object('a', @, @, 1), jsonb_build_array(@)
      SELECT json_agg(@), jsonb_agg(DISTINCT @), json_object_agg(@, @) FROM ~
      SELECT lag(@) OVER w, lead(@, 1, 0) OVER w, first_value(@) OVER w, array_agg(@) OVER w FROM ~ WINDOW w AS (ORDER BY n) ORDER BY n
      INSERT INTO #t SELECT 1, r FROM (SELECT @ r) q RETURNING s, @, ARRAY[@]
      UPDATE #t SET s = (SELECT @) RETURNING s
      SELECT (k::int - k)::regclass, (k::int - k)::regtype, count(*) FROM #t GROUP BY 1, 2
      DELETE FROM #t RETURNING coalesce(NULL, @)
      CREATE VIEW #v AS SELECT @ r, ARRAY[@] a
      SELECT r, a, r = @, r::oid = (@)::oid FROM #v
      DROP VIEW #v
      """;

  private static final String VALUES =
      """
      to_regclass('#t')
      '"#A b"'::regclass
      to_regtype('int4')
      1043::regtype
      'public'::regnamespace
      to_regclass('#none')
      """;

  private static final String OTHERS =
      """
      SELECT * FROM to_regclass('#t')
      SELECT r FROM (VALUES ('text'::regtype), ('boolean'), ('bigint')) v (r) ORDER BY r
      SELECT '#t'::regclass IN ('#t', 'pg_class'), '23'::text::regtype, '-'::regclass::oid
      SELECT 0::regproc, 0::regrole, 0::regnamespace, 'now'::regproc, ARRAY['now'::regproc]
      SELECT 'NOW'::regproc, '"now"'::regproc, 'pg_catalog.array_in'::regproc, '-'::regproc
      SELECT 'nosuch'::regproc
      SELECT 'nosuchin'::regproc
      SELECT 'public.now'::regproc
      SELECT n::regproc FROM (VALUES ('now'), ('nosuch')) v (n)
      SELECT typinput::regproc, typsend::regproc FROM pg_type WHERE typname IN ('int4', 'uuid', '_text') ORDER BY typname
      SELECT count(typinput::regproc::text || typsend::regproc::text) = count(*) FROM (SELECT typinput::text, typsend::text FROM pg_type WHERE typname IN ('name', 'numeric', 'jsonb')) t
      SELECT 'nosuch'::regnamespace
      SELECT 0::regprocedure, '-'::regprocedure, '-'::regproc::oid, 0::regprocedure::int, NULL::regproc::oid
      SELECT oid::regprocedure, oid::regproc, proargtypes::regtype[] FROM pg_proc WHERE proname = 'nosuch'
      SELECT to_regnamespace('PUBLIC'), to_regnamespace('nosuch'), to_regnamespace('a.b'), to_regrole('nosuch'), to_regrole(current_user) = current_user::regrole
      SELECT 'a.b'::regnamespace
      SELECT 'a b'::regrole
      SELECT 'nosuch'::regrole
      SELECT '{#t,pg_class,NULL,1259,-,"\\"#A b\\""}'::regclass[], '{}'::regclass[], NULL::regclass[]
      SELECT ARRAY['#t', 'pg_class']::regclass[], ARRAY[1259, 0]::regclass[], ARRAY[]::regclass[], CAST('{#t}' AS pg_catalog.regclass ARRAY)
      SELECT '{int4,"character varying",text[]}'::regtype[], '{int4,text}'::regtype[]::oid[], '{23,25}'::oid[]::regtype[3], '{public}'::regnamespace[], '{0}'::regrole[]
      SELECT a::regclass[], a::text[]::regclass[], (a::regclass[])[2] FROM (VALUES ('{pg_type,#t}'), (NULL), ('{}')) v (a)
      SELECT relname FROM pg_class WHERE oid = ANY ('{#t,pg_type}'::regclass[]) ORDER BY oid
      SELECT relname FROM pg_class WHERE oid::regclass = ANY ('{#t,pg_type}') ORDER BY oid
      SELECT * FROM unnest('{#t,pg_type}'::regclass[])
      SELECT ARRAY['#t'::regclass] || '{pg_type}', ARRAY['#t'::regclass] = '{#t}', '{pg_type}'::regclass[] @> ARRAY['#t'::regclass]
      SELECT '{#t,nosuch}'::regclass[]
      SELECT '#t'::regclass[]
      SELECT '{nosuch}'::regtype[]
      SELECT true::regclass[]
      SELECT to_regclass('a b'), to_regclass(''), to_regclass('select'), to_regclass('"a')
      SELECT 'a b'::regclass
      CREATE TABLE "default" (k INT); SELECT 'default'::regclass, to_regclass('DEFAULT'), 'public.default'::regclass
      DROP TABLE "default"
      """;

  @Test
  void eachUseGivesPostgresAnswer() throws IOException, SQLException {
    SoftAssertions all = new SoftAssertions();
    try (PostgresServer server = new PostgresServer();
        Connection connection = server.connect()) {
      Sql postgres = new Sql(connection, table);
      String tables = "CREATE TABLE #t (k INT PRIMARY KEY, s TEXT); CREATE TABLE \"#A b\" (k INT)";
      postgres.run(tables);
      one.run(tables);
      StringBuilder script = new StringBuilder(OTHERS);
      VALUES.lines().forEach(value -> script.append(USES.replaceAll("@(?!>)", value)));
      for (String statement :
          script.toString().replace("~", "generate_series(1, 2) n").lines().toList()) {
        all.assertThat(outcome(one, statement))
            .as(statement)
            .isEqualTo(outcome(postgres, statement));
      }
    }
    all.assertAll();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1299::regproc",
        "SELECT '1299'::regproc",
        "SELECT n::regprocedure FROM generate_series(0, 1) n",
        "SELECT 'now()'::regprocedure",
        "SELECT 'now'::regproc::oid",
        "SELECT '{now}'::regproc[]",
        "SELECT '{now()}'::regprocedure[]"
      })
  void whatNeedsAFunctionsOidIsRefused(String query) {
    assertThatThrownBy(() -> one.run(query)).hasMessageContaining("functions have no oids");
    assertThat(outcome(one, query)).isEqualTo("0A000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW #v AS SELECT '{pg_class}'::regclass[]",
        "CREATE TABLE #t (k INT, a TEXT DEFAULT ARRAY['pg_class']::regclass[])",
        "CREATE TABLE #t (k INT CHECK (k = ANY (CAST('{pg_class}' AS regclass ARRAY))))"
      })
  void aDefinitionRefusesNamesThatWouldNotFollowARename(String definition) {
    assertThat(outcome(one, definition)).isEqualTo("0A000");
  }

  private static String outcome(Sql sql, String statement) {
    try {
      return sql.run(statement);
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
