package io.isochron.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.rpc.Address;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No socket is opened: the addresses only name what the dialer does. */
@Timeout(60)
class DialingTest {
  private static final Address FIRST = new Address("first", 1);
  private static final Address SECOND = new Address("second", 2);

  private final Set<Address> suspects = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Address> closed = new CompletableFuture<>();

  private record Line(Address gateway, CompletableFuture<Address> closed) implements AutoCloseable {
    @Override
    public void close() {
      closed.complete(gateway);
    }
  }

  private Line dial(Gateways.Dialer<Line> dialer) throws SQLException {
    return new Dialing<>(List.of(FIRST, SECOND), dialer, suspects).await();
  }

  @Test
  void aSilentGatewayIsPassedOverAndItsLateConnectionClosed() throws SQLException {
    CompletableFuture<Address> woken = new CompletableFuture<>();
    Line line = dial(gateway -> new Line(gateway.equals(FIRST) ? woken.join() : gateway, closed));
    assertThat(line.gateway).isEqualTo(SECOND);
    assertThat(suspects).containsExactly(FIRST);
    woken.complete(FIRST);
    assertThat(closed.join()).isEqualTo(FIRST);
  }

  @Test
  void onlyAGatewaysOwnTroubleLeadsToTheNext() {
    for (String state : List.of("08006", "28P01")) {
      assertThatThrownBy(
              () ->
                  dial(
                      gateway -> {
                        throw new SQLException(gateway.host(), state);
                      }))
          .hasMessage(state.equals("08006") ? "second" : "first");
    }
  }
}
