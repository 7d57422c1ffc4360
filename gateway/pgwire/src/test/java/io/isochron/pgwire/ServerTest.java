package io.isochron.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.Cores;
import io.isochron.core.run.SystemScheduler;
import io.isochron.rpc.LookupLoops;
import io.isochron.rpc.Transport;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Gives each test a server over a fake backend, and checks that nothing halted it. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ServerTest {
  final FakeBackend backend = new FakeBackend();
  PgServer server;
  final List<Throwable> bugs = new CopyOnWriteArrayList<>();
  private final List<Throwable> halts = new CopyOnWriteArrayList<>();
  private final EventLoopGroup loops = Transport.loops("test", 2);
  final LookupLoops lookups = new LookupLoops(2, Cores.UNMANAGED);

  @BeforeEach
  void startServer() {
    restart(null, 10, Duration.ofMinutes(1));
  }

  void restart(SslContext requiredTls, int maxConnections, Duration loginTimeout) {
    if (server != null) {
      server.close();
    }
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var settings =
        new PgServer.Settings(
            address, requiredTls, requiredTls != null, maxConnections, loginTimeout);
    server =
        PgServer.start(
            settings,
            backend,
            new SystemScheduler(2, 2, Cores.UNMANAGED, halts::add, bugs::add),
            new Seats(loops, lookups));
  }

  @AfterEach
  void stopServer() {
    server.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    lookups.group().shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    assertThat(halts).isEmpty();
    assertThat(bugs).isEmpty();
  }

  Connection connect(String options) throws SQLException {
    return connect(options, FakeBackend.USER, FakeBackend.PASSWORD);
  }

  Connection connect(String options, String user, String password) throws SQLException {
    String url = "jdbc:postgresql://localhost:" + server.address().getPort() + "/db?" + options;
    return DriverManager.getConnection(url, user, password);
  }

  static void assertRefused(SqlState state, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state.code()));
  }
}
