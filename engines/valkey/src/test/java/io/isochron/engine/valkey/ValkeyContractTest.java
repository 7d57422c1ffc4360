package io.isochron.engine.valkey;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Scan;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.ServerEngine;
import io.isochron.engine.server.ServerProvider;
import io.isochron.engine.server.ServerUrl;
import io.isochron.testkit.engine.NumberedRows;
import io.isochron.testkit.engine.ServerContract;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.tools.ValkeyServer;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

class ValkeyContractTest extends ServerContract {
  private static ValkeyServer server;

  @BeforeAll
  static void start() throws IOException {
    server = new ValkeyServer(0);
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Override
  protected ServerProvider plugin() {
    return new ValkeyProvider();
  }

  @Override
  protected String url() {
    return server.url();
  }

  @Override
  protected List<Consumer<String>> losses() {
    return List.of(
        namespace -> forKeys(namespace, Jedis::del),
        namespace -> forKeys(namespace, (client, key) -> client.set(key, "something else")));
  }

  @Override
  protected Runnable backUp(String namespace) {
    Map<String, byte[]> saved = new HashMap<>();
    forKeys(namespace, (client, key) -> saved.put(key, client.dump(key)));
    return () -> {
      forKeys(namespace, Jedis::del);
      try (Jedis client = connect()) {
        saved.forEach((key, dump) -> client.restore(key, 0, dump));
      }
    };
  }

  @Test
  void theWriterIsReplacedOnlyByOneWhoKnowsItEvenInAFullServer() throws IOException {
    try (ValkeyServer full = new ValkeyServer(0);
        Server keys = plugin().client(ServerUrl.parse(full.url()), "writer")) {
      assertThat(keys.replaceWriter(null, "a")).isTrue();
      assertThat(keys.replaceWriter(null, "b")).isFalse();
      assertThat(keys.replaceWriter("b", "c")).isFalse();
      full.run("CONFIG SET maxmemory 1");
      assertThat(keys.replaceWriter("a", "d")).isTrue();
      full.run("CONFIG SET maxmemory 0");
      assertThat(keys.writer()).contains("d");
      assertThat(keys.list()).isEmpty();
    }
  }

  @Test
  void anApplyFailsIfTheServerIsSetBackInTheMiddleOfIt() {
    String namespace = ServerEngine.namespace(UUID.randomUUID(), "middle");
    try (Engine engine =
            new ServerEngine(
                plugin().client(ServerUrl.parse(url()), namespace), new SimDisk(0).mount());
        Copy copy = engine.open(new CopyId(1, 0))) {
      NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(0, 10)));
      List<Runnable> backups = new ArrayList<>();
      BatchCursor changes =
          NumberedRows.upserts(LongStream.range(0, 4 * Batch.ROWS))
              .map(
                  batch -> {
                    backups.add(backUp(namespace));
                    if (backups.size() == 4) {
                      backups.get(2).run();
                    }
                    return batch;
                  });

      assertThatThrownBy(() -> NumberedRows.apply(copy, changes)).hasMessageContaining("restored");
      assertThat(NumberedRows.count(copy, Scan.at(1))).isEqualTo(10);
    }
  }

  @Test
  void anEvictedCopyNeverSaysThatARowIsAbsent() throws IOException {
    try (ValkeyServer small = new ValkeyServer(0);
        Engine engine =
            new ServerEngine(
                plugin().client(ServerUrl.parse(small.url()), "evicted"), new SimDisk(0).mount());
        Copy copy = engine.open(new CopyId(1, 0))) {
      NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(0, 1000)));
      small.run("CONFIG SET maxmemory-policy allkeys-lru maxmemory 1");

      assertThatThrownBy(() -> NumberedRows.writers(copy, 1, 5))
          .isInstanceOfSatisfying(
              IsochronException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DAMAGED));
    }
  }

  @Test
  void theRightsThatTheManualListsAreEnough() {
    try (Jedis admin = connect()) {
      admin.aclSetUser(
          "listed",
          "on >listed ~isochron_* +select +ping +eval +info +scan +unlink +@sortedset".split(" "));
    }
    String url = "valkey://listed:listed@127.0.0.1:" + ServerUrl.parse(url()).port() + "/3";
    Server client = plugin().client(ServerUrl.parse(url), "isochron_listed");
    try (ServerEngine engine = new ServerEngine(client, new SimDisk(0).mount())) {
      client.check();
      try (Copy copy = engine.open(new CopyId(1, 0))) {
        NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(0, 10)));
        assertThat(NumberedRows.count(copy, Scan.at(1))).isEqualTo(10);
      }
      engine.drop(new CopyId(1, 0));
      engine.sweep();
      assertThat(client.list()).isEmpty();
    }
  }

  @Test
  void aUserWhoLacksARightIsRefusedAtOnce() {
    String url = "valkey://lacking:lacking@127.0.0.1:" + ServerUrl.parse(url()).port();
    for (String lack : List.of("-eval", "-scan", "-unlink", "-zadd", "-zlexcount", "resetkeys")) {
      try (Jedis admin = connect();
          Server client = plugin().client(ServerUrl.parse(url), "isochron_lacking")) {
        admin.aclSetUser("lacking", "reset", "on", ">lacking", "~*", "+@all", lack);
        assertThatThrownBy(client::check, lack).hasMessageContaining("unfit");
      }
    }
  }

  private static void forKeys(String namespace, BiConsumer<Jedis, String> action) {
    try (Jedis client = connect()) {
      client.keys(namespace + ":*").forEach(key -> action.accept(client, key));
    }
  }

  private static Jedis connect() {
    return new Jedis(URI.create(server.url().replace("valkey:", "redis:")), 60_000);
  }
}
