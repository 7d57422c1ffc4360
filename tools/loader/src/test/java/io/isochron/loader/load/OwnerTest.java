package io.isochron.loader.load;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.Login;
import io.isochron.core.error.SqlState;
import io.isochron.loader.load.ScriptedGateway.Done;
import io.isochron.loader.load.ScriptedGateway.HangUp;
import io.isochron.loader.load.ScriptedGateway.Never;
import io.isochron.loader.load.ScriptedGateway.Refusal;
import io.isochron.loader.load.ScriptedGateway.Reply;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A write whose gateway is not the only one in trouble. */
@Timeout(60)
class OwnerTest {
  private static final String COMMIT = "COMMIT";

  private final List<ScriptedGateway> gateways = new ArrayList<>();
  private Connections connections;

  /** Its write begins on the first gateway. */
  private Owner ownerAmong(int count) throws IOException, SQLException {
    while (gateways.size() < count) {
      gateways.add(new ScriptedGateway());
    }
    ConnectionSettings settings =
        ConnectionSettings.of(
            Map.of(
                "PGHOST",
                gateways.stream().map(_ -> "127.0.0.1").collect(joining(",")),
                "PGPORT",
                gateways.stream().map(it -> "" + it.port()).collect(joining(",")),
                "PGUSER",
                "user",
                "PGDATABASE",
                "db",
                "PGPASSWORD",
                ScriptedGateway.PASSWORD,
                "PGSSLMODE",
                "disable"));
    connections = new Connections(new Gateways(settings), new Login(settings)).anotherWatchful();
    Owner owner = new Owner(connections, 0, connections.open(0, Attempt.PATIENCE), "7", "");
    // Logins race, so any gateway may have won.
    gateways.sort((a, b) -> Boolean.compare(holds(b, owner), holds(a, owner)));
    return owner;
  }

  private static boolean holds(ScriptedGateway gateway, Owner owner) {
    return owner.connection().toString().endsWith(":" + gateway.port());
  }

  private long count(String word) {
    return gateways.stream()
        .flatMap(it -> it.statements.stream())
        .filter(it -> it.contains(word))
        .count();
  }

  @AfterEach
  void close() throws IOException {
    connections.close();
    for (ScriptedGateway gateway : gateways) {
      gateway.close();
    }
  }

  /** One that the write has left may not have noticed yet, and one may fail as it takes over. */
  static Stream<Reply> setbacks() {
    return Stream.of(new Refusal(SqlState.TABLE_BUSY), new HangUp());
  }

  @ParameterizedTest
  @MethodSource("setbacks")
  void aWriteStaysWhereItIsIfNoOtherGatewayTakesIt(Reply setback) throws Exception {
    Owner owner = ownerAmong(2);
    gateways.getLast().script = _ -> setback;
    owner.leave(owner.connection());
    owner.run(COMMIT);
    assertThat(gateways.getFirst().statements).singleElement().asString().contains(COMMIT);
  }

  @ParameterizedTest
  @MethodSource("setbacks")
  void aWriteGoesOnToTheGatewayThatTakesIt(Reply setback) throws Exception {
    Owner owner = ownerAmong(3);
    for (ScriptedGateway other : gateways) {
      other.script = _ -> count("resume_write") == 1 ? setback : new Done();
    }
    gateways.getFirst().script = _ -> new HangUp();
    owner.run(COMMIT);
    assertThat(count("resume_write")).isEqualTo(2);
    assertThat(count(COMMIT)).isEqualTo(2);
  }

  /** A load then asks for its label, where any other error would mean that nothing was saved. */
  @Test
  void aWriteThatAnEarlierOwnerMayHaveCommittedIsNotReportedAsUnsaved() throws Exception {
    Owner owner = ownerAmong(2);
    gateways.getFirst().script = _ -> new HangUp();
    gateways.getLast().script =
        sql -> sql.contains(COMMIT) ? new Refusal(SqlState.NOT_PERMITTED) : new Done();
    assertThatThrownBy(() -> owner.run(COMMIT))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(Gateways.isGatewayTrouble(e)).isTrue());
  }

  @Test
  void aRefusalStandsIfTheWriteHasNeverMoved() throws Exception {
    Owner owner = ownerAmong(2);
    gateways.getFirst().script = _ -> new Refusal(SqlState.NOT_PERMITTED);
    assertThatThrownBy(() -> owner.run(COMMIT))
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).isEqualTo(SqlState.NOT_PERMITTED.code()));
  }

  @Test
  void aCommitThatSlowsWhicheverGatewayRunsItIsLeftToFinish() throws Exception {
    Owner owner = ownerAmong(2);
    for (ScriptedGateway gateway : gateways) {
      gateway.script =
          sql -> {
            if (!sql.contains(COMMIT)) {
              return new Done();
            }
            gateways.forEach(it -> it.ignoresProbes = it.equals(gateway));
            return count(COMMIT) <= gateways.size() ? new Never() : finishLate(owner);
          };
    }
    owner.watch();
    owner.run(COMMIT);
    assertThat(count(COMMIT)).isEqualTo(gateways.size() + 1);
  }

  /** Long after the owner has seen its gateway lag. */
  private Reply finishLate(Owner owner) {
    for (int looks = 0; looks < 30 && !connections.isClosed(); ) {
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      looks += connections.lags(owner.connection()) ? 1 : 0;
    }
    return count(COMMIT) > gateways.size() + 1 ? new Refusal(SqlState.ROLLED_BACK) : new Done();
  }
}
