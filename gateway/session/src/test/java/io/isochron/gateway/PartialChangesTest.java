package io.isochron.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.postgresql.copy.CopyIn;

/**
 * Changes that name only some columns keep the others, at any size and in any number of streams.
 */
class PartialChangesTest extends GatewayTest {
  @Test
  void aFewRowsThatAreTooLargeToLookUpAtOnceAreFilledInAsManyWouldBe() throws Exception {
    CountingNetwork.failLookups(".*", SqlState.OUT_OF_MEMORY);
    try {
      assertThat(two.copy("id, n", "1,11\n3,33\n1,12\n")).isEqualTo(3);
      assertThat(one.run("UPSERT INTO # (id, n) VALUES (2, 22)")).isEqualTo("1");
    } finally {
      CountingNetwork.refuseLookupsOf("");
    }
    assertThat(one.rows()).isEqualTo("1,a,12;2,b,22;3,null,33");
  }

  @Test
  void aNewRowDoesNotGetTheDefaultThatAnAddedColumnOnceHad() throws Exception {
    one.run("ALTER TABLE # ADD COLUMN added TEXT DEFAULT 'fresh'");
    one.run("ALTER TABLE # ALTER COLUMN added DROP DEFAULT");
    StringBuilder rows = new StringBuilder();
    for (int id = 1; id <= KEYS; id++) {
      rows.append(id).append(",5\n");
    }
    assertThat(two.copy("id, n", rows.toString())).isEqualTo(KEYS);
    assertThat(one.run("SELECT count(*) FROM # WHERE added = 'fresh'")).isEqualTo("2");
    assertThat(one.run("SELECT count(name) FROM #")).isEqualTo("2");
  }

  private static final List<String> COLUMNS = List.of("name", "n", "added");
  private static final List<String> DEFAULTS = List.of("null", "7", "fresh");
  private static final int KEYS = 8000;

  private final Map<Integer, List<String>> model = new TreeMap<>();

  /** Replay with -Dseed=N. */
  @Test
  void anyMixOfColumnsAndDeletesLeavesWhatOneChangeAfterAnotherWould() throws Exception {
    long seed = Long.getLong("seed", System.nanoTime());
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    one.run("ALTER TABLE # ADD COLUMN added TEXT DEFAULT 'fresh'");
    model.putAll(Map.of(1, List.of("a", "10", "fresh"), 2, List.of("b", "20", "fresh")));
    for (int round = 0; round < 6; round++) {
      boolean shared = round % 2 == 1;
      one.run("BEGIN");
      long changes = copySome(one, random);
      if (shared) {
        two.run("SET write = '" + one.run("SELECT write_id()") + "'");
      }
      for (int statement = 0; statement < 3; statement++) {
        changes += copySome(shared && random.nextBoolean() ? two : one, random);
      }
      if (round == 2) {
        changes += raiseAll();
      }
      long delta = one.commit("COMMIT");
      two.run("RESET write");
      assertThat(two.run("SELECT row_count FROM sys.deltas WHERE delta = " + delta))
          .isEqualTo(Long.toString(changes));
      for (String engine : List.of("row", "column")) {
        two.run("SET engine = '" + engine + "'");
        assertThat(two.rows().split(";")).as("seed %d, %s", seed, engine).isEqualTo(expected());
      }
    }
  }

  private String[] expected() {
    return model.entrySet().stream()
        .map(row -> row.getKey() + "," + String.join(",", row.getValue()))
        .toArray(String[]::new);
  }

  /** A change that depends on all those before it. */
  private long raiseAll() throws SQLException {
    model.replaceAll(
        (_, row) -> List.of(row.get(0), Long.toString(Long.parseLong(row.get(1)) + 1), row.get(2)));
    return Long.parseLong(one.run("UPDATE # SET n = n + 1"));
  }

  private long copySome(Sql sql, Random random) throws SQLException, IOException {
    List<String> named = COLUMNS.stream().filter(_ -> random.nextBoolean()).toList();
    StringBuilder csv = new StringBuilder();
    for (int rows = random.nextInt(3) == 0 ? 50 : KEYS; rows > 0; rows--) {
      int key = random.nextInt(KEYS);
      boolean deletes = random.nextInt(5) == 0;
      List<String> row = new ArrayList<>(model.getOrDefault(key, DEFAULTS));
      csv.append(key).append(deletes ? ",1" : ",0");
      for (String column : named) {
        String value = Integer.toString(random.nextInt(1000));
        row.set(COLUMNS.indexOf(column), value);
        csv.append(',').append(value);
      }
      csv.append('\n');
      model.compute(key, (_, _) -> deletes ? null : row);
    }
    return sql.copy(
        String.join(", ", Stream.concat(Stream.of("id", "sys_op"), named.stream()).toList()),
        csv.toString());
  }

  @Test
  void streamsThatRunAtOnceTakeEffectInTheOrderInWhichTheyBegan() throws Exception {
    Sql three = open(0, "");
    String join = "SET write = '" + one.run("BEGIN; SELECT write_id()") + "'";
    two.run(join);
    three.run(join);
    CopyIn earlier = two.copies().copyIn(two.copyStatement("id, n, sys_op"));
    three.copy("id, name", "1,x\n2,y\n3,z\n");
    byte[] rows = "1,11,0\n2,,1\n".getBytes(UTF_8);
    earlier.writeToCopy(rows, 0, rows.length);
    earlier.endCopy();
    one.run("COMMIT");

    assertThat(one.rows()).isEqualTo("1,x,11;2,y,7;3,z,7");
  }

  @Test
  void aNewRowThatLacksARequiredValueIsRefusedUnlessTheWriteGaveItOne() throws Exception {
    Sql strict = new Sql(one.connection(), table + "_strict");
    strict.run("CREATE TABLE # (id INT PRIMARY KEY, a INT, b INT NOT NULL)");
    strict.run("UPSERT INTO # SELECT g, 0, g FROM generate_series(1, 9000) g");
    String csv =
        IntStream.rangeClosed(1, 9001).mapToObj(id -> id + ",1\n").collect(Collectors.joining());
    assertThat(Sql.refused(SqlState.NOT_NULL_VIOLATION, () -> strict.copy("id, a", csv)).getWhere())
        .contains("line 9001");

    for (String before :
        List.of("SELECT 1", "UPSERT INTO # VALUES (9001, 0, 5); DELETE FROM # WHERE id = 4")) {
      strict.run("BEGIN; SELECT write_id(); " + before);
      strict.copy("id, a", csv);
      assertThat(strict.refuses(SqlState.NOT_NULL_VIOLATION, "COMMIT").getDetail())
          .contains(before.contains("DELETE") ? "(id)=(4)" : "(id)=(9001)");
    }
    strict.run("BEGIN; SELECT write_id(); UPSERT INTO # VALUES (9001, 0, 5)");
    strict.copy("id, a", csv);
    strict.run("COMMIT");
    assertThat(strict.run("SELECT sum(a), sum(b) FROM #")).isEqualTo("9001,40504505");
  }

  @Test
  void wideValuesAreKeptAndARowThatTwoStreamsMakeTooLargeIsRefused() throws Exception {
    one.run("ALTER TABLE # ADD COLUMN other TEXT");
    one.run(
        "UPSERT INTO # SELECT g, repeat('x', 300000), g, NULL FROM generate_series(1, 20) g WHERE g % 4 = 0");
    one.run(
        "BEGIN; SELECT write_id(); UPSERT INTO # (id, n) SELECT g, 0 FROM generate_series(1, 20) g; COMMIT");
    assertThat(one.run("SELECT sum(length(name)), sum(n) FROM #")).isEqualTo("1500002,0");

    one.run("BEGIN; SELECT write_id()");
    one.copy("id, name", "1," + "x".repeat(5 << 20));
    one.copy("id, other", "1," + "y".repeat(5 << 20));
    one.refuses(SqlState.LIMIT_EXCEEDED, "COMMIT");
  }
}
