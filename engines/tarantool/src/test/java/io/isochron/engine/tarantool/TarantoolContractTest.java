package io.isochron.engine.tarantool;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Scan;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.ServerEngine;
import io.isochron.engine.server.ServerProvider;
import io.isochron.engine.server.ServerUrl;
import io.isochron.engine.server.TableView;
import io.isochron.testkit.engine.NumberedRows;
import io.isochron.testkit.engine.ServerContract;
import io.isochron.testkit.engine.Showcase;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.tools.TarantoolServer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class TarantoolContractTest extends ServerContract {
  private static final CopyId ID = new CopyId(1, 0);

  private static TarantoolServer server;

  @BeforeAll
  static void start() throws IOException {
    server = new TarantoolServer(0);
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Override
  protected ServerProvider plugin() {
    return new TarantoolProvider();
  }

  @Override
  protected String url() {
    return server.url();
  }

  @Override
  protected List<Consumer<String>> losses() {
    return List.of(
        namespace -> forSpaces(namespace, "space:drop()"),
        namespace -> forSpaces(namespace, "space:truncate()"),
        namespace -> forSpaces(namespace, "space.index[0]:drop()"));
  }

  @Override
  protected Runnable backUp(String namespace) {
    String saved = "package.loaded['" + UUID.randomUUID() + "']";
    server.run(saved + " = {}");
    forSpaces(namespace, saved + "[space.name] = space:select()");
    return () ->
        forSpaces(
            namespace,
            """
            local tuples = %s[space.name]
            if not tuples then space:drop() else
              space:truncate()
              box.atomic(function() for _, tuple in ipairs(tuples) do space:insert(tuple) end end)
            end
            """
                .formatted(saved));
  }

  private static void forSpaces(String namespace, String lua) {
    server.run(
        """
        for _, row in ipairs(box.space._space:select()) do
          local space = box.space[row.name]
          if row.name:startswith('%s_') then %s end
        end
        """
            .formatted(namespace, lua));
  }

  private Server client(String url, String namespace) {
    return plugin().client(ServerUrl.parse(url), namespace);
  }

  @Test
  void anApplyFailsIfTheServerIsSetBackInTheMiddleOfIt() {
    try (Engine engine = new ServerEngine(client(url(), "middle"), new SimDisk(0).mount());
        Copy copy = engine.open(ID)) {
      NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(0, 10)));
      List<Runnable> backups = new ArrayList<>();
      BatchCursor changes =
          NumberedRows.upserts(LongStream.range(0, 4 * Batch.ROWS))
              .map(
                  batch -> {
                    backups.add(backUp("middle"));
                    if (backups.size() == 4) {
                      backups.get(2).run();
                    }
                    return batch;
                  });

      assertThatThrownBy(() -> NumberedRows.apply(copy, changes)).hasMessageContaining("restored");
      assertThat(NumberedRows.count(copy, Scan.at(1))).isEqualTo(10);

      NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(5, 20)));
      assertThat(NumberedRows.count(copy, Scan.history(0, 2))).isEqualTo(25);
    }
  }

  @Test
  void aServerThatDoesNotSyncTakesNoWriteAndWhatItConfirmedOutlivesAKill() throws IOException {
    try (TarantoolServer own = new TarantoolServer(0)) {
      Server client = client(own.url(), "synced");
      try (Engine engine = new ServerEngine(client, new SimDisk(0).mount());
          Copy copy = engine.open(ID)) {
        client.check();
        NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(0, 2000)));

        own.restartWith("write");
        assertThatThrownBy(client::check).hasMessageContaining("wal_mode");
        assertThatThrownBy(() -> NumberedRows.apply(copy, NumberedRows.upserts(LongStream.of(1))))
            .hasMessageContaining("wal_mode");
        assertThatThrownBy(() -> engine.open(ID)).hasMessageContaining("wal_mode");

        own.restartWith("fsync");
        try (Copy reopened = engine.open(ID)) {
          assertThat(NumberedRows.count(reopened, Scan.at(1))).isEqualTo(2000);
        }
      }
    }
  }

  @Test
  void whatAServerConfirmsAfterACleanRestartIsOnItsDisk() throws IOException {
    try (TarantoolServer own = new TarantoolServer(0)) {
      own.terminate();
      own.start();
      // Notes how much of a file each sync has covered.
      own.run(
          """
          local fio = require('fio')
          local open = fio.open
          package.loaded.synced = {}
          fio.open = function(path, ...)
            local file = open(path, ...)
            return setmetatable({}, {__index = function(_, name)
              if name:endswith('sync') then
                package.loaded.synced[fio.stat(path).inode] = fio.stat(path).size
              end
              return function(_, ...) return file[name](file, ...) end
            end})
          end
          """);
      String unsyncedBytes =
          """
          local fio, found = require('fio'), {}
          for _, fd in ipairs(fio.listdir('/proc/self/fd')) do
            local path = fio.readlink('/proc/self/fd/' .. fd) or ''
            if path:endswith('.xlog') then
              local flags = tonumber(io.open('/proc/self/fdinfo/' .. fd):read('*a'):match('flags:%s*(%d+)'), 8)
              local stat = fio.stat(path)
              local synced = bit.band(flags, fio.c.flag.O_SYNC) ~= 0 and stat.size or package.loaded.synced[stat.inode]
              table.insert(found, stat.size - (synced or 0))
            end
          end
          return found
          """;
      try (Engine engine = new ServerEngine(client(own.url(), "clean"), new SimDisk(0).mount());
          Copy copy = engine.open(ID)) {
        for (int round = 0; round < 2; round++) {
          NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(0, 2000)));
          assertThat(own.run(unsyncedBytes)).containsExactly("0");
        }
      }
    }
  }

  @Test
  void aWrongPasswordAMissingRightAndAnOpenNetworkAreRefusedWithTheirCause() {
    try (Server stranger = client(url().replace("@", "x@"), "stranger")) {
      assertThatThrownBy(stranger::check).hasMessageContaining("Incorrect password");
    }
    server.run(
        """
        box.schema.user.create('reader', {password = 'reader'})
        box.schema.user.grant('reader', 'read,execute', 'universe')
        """);
    try (Server reader = client(url().replaceFirst("//.*@", "//reader:reader@"), "reader")) {
      assertThatThrownBy(reader::check).hasMessageContaining("denied");
    }
    // No connection is made before the first request.
    assertThatThrownBy(() -> client("tarantool://elsewhere.invalid:3301", "open"))
        .hasMessageContaining("tls=off");
  }

  @Test
  void aFunctionHasATablesOwnNamesAndTypesAndAnswersExactlyOrFails() {
    String values =
        "true -32768 -9223372036854775808LL -999.99 -9999999999999999999999999999.9999999999 0.1"
            + " -1 -1 f0112233-4455-6677-e899-aabbccddeeff é'";
    try (Showcase table = new Showcase(client(url(), "isochron_shown"))) {
      assertThat(shown(1))
          .containsExactlyInAnyOrder("full -7 " + values, " -7" + " null".repeat(10));
      // Only its grantor can take this back, so the node can no longer drop the function.
      server.run(
          "box.schema.user.create('analyst') box.schema.user.grant('analyst', 'execute', 'function', ('%s'):fromhex())"
              .formatted(HexFormat.of().formatHex(Showcase.NAME.getBytes(UTF_8))));
      table.replaceColumnsByDefaults();
      assertThat(shown(2)).containsExactlyInAnyOrder("full -7 " + values, " -7 " + values);
      table.checkRefusals(TarantoolContractTest::shown, () -> backUp("isochron_shown_t1"));
    }
  }

  @Test
  void aTablesFunctionNeverHidesOneOfTheApplications() {
    server.run("rawset(_G, 'fares', function() end) rawset(_G, 'shop', {fares = function() end})");
    List<String> names = List.of("fares", "shop.fares", "shop:fares", "shop.lanes");
    try (ServerEngine engine = new ServerEngine(client(url(), "hiding"), new SimDisk(0).mount())) {
      engine.publish(
          names.stream()
              .map(
                  it ->
                      new TableView(
                          names.indexOf(it),
                          it,
                          NumberedRows.SCHEMA,
                          List.of(),
                          List.of(),
                          List.of()))
              .toList());
    }
    assertThat(names)
        .filteredOn(
            it ->
                server
                    .run("return tostring(box.schema.func.exists('" + it + "'))")
                    .contains("true"))
        .containsExactly("shop.lanes");
  }

  private static List<String> shown(long delta) {
    return server.run(
        """
        local function as_sent(rows) return (require('msgpack').decode(require('msgpack').encode(rows))) end
        local name, lines = ('%s'):fromhex(), {}
        for _, row in ipairs(as_sent(box.func[name]:call({%s}))) do
          local fields = {}
          for _, column in ipairs({'lane', 'n', 'yes', 'small', 'delta', 'cents', 'wide', 'real', 'day', 'moment', 'id', name}) do
            table.insert(fields, row[column] == nil and 'null' or tostring(row[column]))
          end
          table.insert(lines, table.concat(fields, ' '))
        end
        return lines
        """
            .formatted(HexFormat.of().formatHex(Showcase.NAME.getBytes(UTF_8)), delta));
  }

  @Test
  void theWriterIsReplacedOnlyByOneWhoKnowsIt() {
    try (Server spaces = client(url(), "writer")) {
      assertThat(spaces.replaceWriter(null, "a")).isTrue();
      assertThat(spaces.replaceWriter(null, "b")).isFalse();
      assertThat(spaces.replaceWriter("b", "c")).isFalse();
      assertThat(spaces.replaceWriter("a", "d")).isTrue();
      assertThat(spaces.writer()).contains("d");
      assertThat(spaces.list()).isEmpty();
    }
  }
}
