package io.isochron.testkit.tools;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A Valkey that saves only when it is told to, so that each crash sets it back or empties it. */
public final class ValkeyServer extends RealServer {
  private final Path program = Tools.find("valkey-server", "valkey-server");

  /** Starts a server on this port, or on any free one if it is 0. */
  public ValkeyServer(int port) throws IOException {
    super(port);
    Files.writeString(
        folder.resolve("valkey.conf"),
        "bind 127.0.0.1\nport %s\nrequirepass %s\nsave \"\"\ndir data\n"
            .formatted(this.port, password));
    start();
  }

  @Override
  public String url() {
    return "valkey://:%s@127.0.0.1:%s".formatted(password, port);
  }

  @Override
  protected void initialize() throws IOException {
    Files.createDirectory(folder.resolve("data"));
  }

  @Override
  protected List<String> command() {
    return List.of(program.toString(), "valkey.conf");
  }

  @Override
  protected String readyLine() {
    return "Ready to accept connections";
  }

  @Override
  public void backUp() throws IOException {
    run("SAVE");
    super.backUp();
  }

  /** Runs a command whose reply is OK. */
  public void run(String command) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket
          .getOutputStream()
          .write("AUTH %s\r\n%s\r\nQUIT\r\n".formatted(password, command).getBytes(UTF_8));
      String replies = new String(socket.getInputStream().readAllBytes(), UTF_8);
      if (!replies.equals("+OK\r\n".repeat(3))) {
        throw new IOException(command + " gave " + replies);
      }
    }
  }
}
