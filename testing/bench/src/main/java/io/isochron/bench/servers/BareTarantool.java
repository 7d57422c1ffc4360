package io.isochron.bench.servers;

import io.isochron.testkit.tools.TarantoolServer;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** A delta's tuples, sent again to plain spaces by Tarantool's own client, 1,000 a transaction. */
record BareTarantool(List<TarantoolServer> servers) {
  /** Gives each copy a twin with its earlier tuples, and keeps the delta's as encoded batches. */
  private static final String PREPARE =
      """
      local msgpack, names = require('msgpack'), {}
      for _, space in box.space._space:pairs() do
        if space[3]:match('^isochron_.*_t[0-9]+_s[0-9]+_') then names[#names + 1] = space[3] end
      end
      batches = {}
      for i, name in ipairs(names) do
        local twin, batch, encoded = box.schema.space.create('bare' .. i), {}, {}
        twin:create_index('primary', {parts = {1, 'string', 2, 'unsigned'}})
        box.begin()
        for _, tuple in box.space[name]:pairs({''}, {iterator = 'GT'}) do
          if tuple[2] == delta then
            batch[#batch + 1] = tuple
            if #batch == 1000 then encoded[#encoded + 1], batch = msgpack.encode(batch), {} end
          else
            twin:insert({tuple[1], tuple[2]})
          end
        end
        box.commit()
        encoded[#encoded + 1] = msgpack.encode(batch)
        batches[i] = encoded
      end
      function put(i, tuples)
        local twin = box.space['bare' .. i]
        box.begin()
        for _, tuple in ipairs((msgpack.decode(tuples))) do twin:replace(tuple) end
        box.commit()
      end
      return #names
      """;

  /** Prints the seconds from the first batch to the last, with four in flight, as a node has. */
  private static final String SEND =
      """
      local fiber, clock = require('fiber'), require('clock')
      local batches, done = server:eval('return batches'), fiber.channel(4)
      local start = clock.monotonic()
      for first = 1, 4 do
        fiber.create(function()
          done:put({pcall(function()
            for i = first, #batches, 4 do
              for _, batch in ipairs(batches[i]) do server:call('put', {i, batch}) end
            end
          end)})
        end)
      end
      for _ = 1, 4 do assert(unpack(done:get())) end
      print(clock.monotonic() - start)
      """;

  private static final String TAKE_BACK =
      """
      for i, encoded in ipairs(batches) do
        box.begin()
        for _, batch in ipairs(encoded) do
          for _, tuple in ipairs((require('msgpack').decode(batch))) do
            box.space['bare' .. i]:delete({tuple[1], tuple[2]})
          end
        end
        box.commit()
      end
      return #batches
      """;

  void time(long delta, int tries) {
    onAll(server -> server.run("local delta = " + delta + "\n" + PREPARE));
    for (int i = 0; i < tries; i++) {
      if (i > 0) {
        onAll(server -> server.run(TAKE_BACK));
      }
      double slowest =
          onAll(server -> server.runInClient(SEND)).stream()
              .mapToDouble(lines -> Double.parseDouble(lines.getLast()))
              .max()
              .orElseThrow();
      System.out.printf("tarantool bare batches: %.2f s%n", slowest);
    }
  }

  private List<List<String>> onAll(Function<TarantoolServer, List<String>> work) {
    return servers.stream().gather(Gatherers.mapConcurrent(servers.size(), work)).toList();
  }
}
