package io.isochron.engine.clickhouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.engine.server.Lease;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The table with a namespace's token. ClickHouse cannot compare and swap, so a swap cancels what it
 * found, adds the next token, and looks again. Two that race leave both tokens, and neither holds.
 *
 * @param table its qualified name
 */
record Writers(Http http, String table) {
  private static final List<Block.Column> COLUMNS =
      List.of(new Block.Column("token", WireType.STRING), new Block.Column("sign", WireType.INT8));

  void createIfMissing() {
    http.execute(
        """
        CREATE TABLE IF NOT EXISTS %s (token String, sign Int8, version Int8)
        ENGINE = VersionedCollapsingMergeTree(sign, version) ORDER BY token SETTINGS %s
        """
            .formatted(table, Table.SETTINGS));
  }

  /** SQL for the tokens, as {@link #parse} takes them. */
  String expression() {
    return "ifNull((SELECT arrayStringConcat(groupArray(token), ' ') FROM %s FINAL WHERE sign = 1), '')"
        .formatted(table);
  }

  static @Nullable String parse(String tokens) {
    return tokens.isEmpty() ? null : Lease.standingFor(List.of(tokens.split(" "))).orElseThrow();
  }

  Optional<String> read() {
    return Lease.standingFor(tokens());
  }

  private List<String> tokens() {
    return http.texts("SELECT token FROM " + table + " FINAL WHERE sign = 1");
  }

  boolean replace(@Nullable String expected, String next) {
    List<String> found = tokens();
    if (!Lease.standingFor(found).equals(Optional.ofNullable(expected))) {
      return false;
    }
    Block swap = new Block(COLUMNS);
    found.forEach(token -> add(swap, token, -1));
    add(swap, next, 1);
    http.insert(table, swap);
    return read().equals(Optional.of(next));
  }

  private static void add(Block block, String token, int sign) {
    block.add(List.of(BytesVector.of(token.getBytes(UTF_8)), LongVector.filled(sign, 1)));
  }
}
