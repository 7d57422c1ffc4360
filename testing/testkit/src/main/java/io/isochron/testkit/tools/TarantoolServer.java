package io.isochron.testkit.tools;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Debian's Tarantool. Its user {@code isochron} has only the rights that the manual lists. */
public final class TarantoolServer extends RealServer {
  private final List<String> program = DebianPackages.command("tarantool", "usr/bin/tarantool");

  /** Starts a server that syncs its log on this port, or on any free one if it is 0. */
  public TarantoolServer(int port) throws IOException {
    super(port);
    Files.writeString(
        folder.resolve("client.lua"),
        """
      server = require('net.box').connect('admin:%s@127.0.0.1:%s')
      assert(loadfile(arg[1]))()
      os.exit(0)
      """
            .formatted(password, this.port));
    restartWith("fsync");
  }

  /** Kills it, and starts it with another {@code wal_mode}. */
  public void restartWith(String walMode) throws IOException {
    kill();
    Files.writeString(
        folder.resolve("start.lua"),
        """
      box.cfg{memtx_dir = 'data', wal_dir = 'data', wal_mode = '%s', memtx_memory = 2^32, feedback_enabled = false}
      box.once('users', function()
        box.schema.user.passwd('admin', '%2$s')
        box.schema.user.create('isochron', {password = '%2$s'})
        box.schema.user.grant('isochron', 'read,write,execute,create', 'universe')
      end)
      box.cfg{listen = '127.0.0.1:%3$s'}
      require('log').info('takes clients')
      """
            .formatted(walMode, password, port));
    start();
  }

  @Override
  public String url() {
    return "tarantool://isochron:%s@127.0.0.1:%s".formatted(password, port);
  }

  @Override
  protected void initialize() throws IOException {
    Files.createDirectory(folder.resolve("data"));
  }

  @Override
  protected List<String> command() {
    return command("start.lua");
  }

  private List<String> command(String... arguments) {
    return Stream.concat(program.stream(), Stream.of(arguments)).toList();
  }

  @Override
  protected String readyLine() {
    return "takes clients";
  }

  /** Runs Lua as its administrator, through its own client. Returns the value, or its elements. */
  public List<String> run(String lua) {
    return runInClient(
        """
        local answer = server:eval([=====[%s]=====])
        for _, line in ipairs(type(answer) == 'table' and answer or {answer}) do print(line) end
        """
            .formatted(lua));
  }

  /**
   * Runs Lua in its own client, where {@code server} is that connection. Returns what it prints.
   */
  public List<String> runInClient(String lua) {
    try {
      Path script = Files.writeString(Files.createTempFile(folder, "run", ".lua"), lua);
      return Tools.run(folder, command("client.lua", script.toString())).lines().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
