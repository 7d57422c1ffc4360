package io.isochron.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;

/** A portal never reads another relation than it named at its Bind. */
class BoundNamesTest extends GatewayTest {
  @Test
  void aPortalIsRefusedOnceItsNameMeansAnotherRelation() throws Exception {
    one.run(
        "CREATE SEQUENCE #q; CREATE SCHEMA #s; CREATE SEQUENCE #s.#q; CREATE TABLE #s.# (a INT)");
    for (String query : List.of("SELECT nextval('#q')", "SELECT count(*) FROM #")) {
      assertThat(runAfter(query, "SET LOCAL search_path = public, #s")).contains("SELECT 1");
      assertThat(runAfter(query, "SET LOCAL search_path = #s, public")).contains("0A000");
    }
    assertThat(
            runAfter("SELECT nextval('#q')", "ALTER SEQUENCE #q RENAME TO #r; CREATE SEQUENCE #q"))
        .contains("0A000");
  }

  /** The driver cannot part an Execute from its Bind, so this writes to its stream. */
  private String runAfter(String query, String between) throws Exception {
    Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
    field.setAccessible(true);
    PGStream stream =
        (PGStream) field.get(one.connection().unwrap(BaseConnection.class).getQueryExecutor());
    one.run("BEGIN");
    send(stream, 'P', "\0" + query.replace("#", table) + "\0\0\0");
    send(stream, 'B', "p\0\0\0\0\0\0\0\0");
    var _ = sync(stream);
    one.run(between);
    send(stream, 'E', "p\0\0\0\0\0");
    String answers = sync(stream);
    one.run("ROLLBACK");
    return answers;
  }

  private static void send(PGStream stream, char type, String body) throws IOException {
    stream.sendChar(type);
    stream.sendInteger4(Integer.BYTES + body.length());
    stream.send(body.getBytes(UTF_8));
  }

  private static String sync(PGStream stream) throws IOException {
    send(stream, 'S', "");
    stream.flush();
    StringBuilder answers = new StringBuilder();
    for (int type = 0; type != 'Z'; ) {
      type = stream.receiveChar();
      answers.append(new String(stream.receive(stream.receiveInteger4() - Integer.BYTES), UTF_8));
    }
    return answers.toString();
  }
}
