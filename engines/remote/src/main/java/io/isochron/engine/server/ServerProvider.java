package io.isochron.engine.server;

/** Makes a kind of database server known to {@link java.util.ServiceLoader}. */
public interface ServerProvider {
  /** The name that users give its engine, such as {@code postgres}. */
  String name();

  /** Whether such a server keeps what it has confirmed. If not, its copies never count as disks. */
  boolean isDurable();

  /**
   * A client for a server, which need not be up.
   *
   * @param namespace lower-case letters, digits and underscores; nothing outside it is touched
   * @throws IsochronException {@code BAD_CONFIGURATION} if the URL is not for this kind of server
   */
  Server client(ServerUrl url, String namespace);
}
