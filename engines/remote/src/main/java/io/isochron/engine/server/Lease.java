package io.isochron.engine.server;

import io.isochron.core.disk.Disk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Shows whether this data folder was the last to write in a namespace. Before it writes, a node
 * replaces a token in the server, having first noted the new one on its disk. So of two nodes that
 * were made from one disk, only the first to write holds on. One thread at a time.
 *
 * <p>A token is a count and a random number. A lower count is this folder's own, in a server that
 * was set back: a new token is only made once the server has had the one before.
 */
final class Lease {
  private static final String TOKEN = "\\d{1,18}\\.[0-9a-f]{16}";

  /** With the token, the name of an empty file. */
  private static final String PREFIX = "writer.";

  private final Disk disk;
  private final RandomGenerator random;
  private volatile @Nullable String own;

  /** A folder that was emptied takes over whatever its node had. */
  private volatile boolean isNew;

  Lease(Disk disk, RandomGenerator random) {
    this.disk = disk;
    this.random = random;
    for (String name : files()) {
      String token = name.substring(PREFIX.length());
      own = own == null || count(token) > count(own) ? token : own;
    }
    isNew = own == null && new Claims(disk).copies().isEmpty();
  }

  /** May run beside {@link #renew}. */
  boolean isHeldIn(Server server) {
    return isOwn(read(server));
  }

  /** Returns false, with the server unchanged, if another node has written there. */
  boolean renew(Server server) {
    String found = read(server);
    if (!isOwn(found)) {
      return false;
    }
    if (isNew && found != null) {
      note(found);
    }
    String last = own;
    if (last != null && !last.equals(found)) {
      replace(server, found, last);
    }
    String next =
        (last == null ? 1 : count(last) + 1) + "." + HexFormat.of().toHexDigits(random.nextLong());
    note(next);
    replace(server, last, next);
    return true;
  }

  private static void replace(Server server, @Nullable String expected, String next) {
    if (!server.replaceWriter(expected, next)) {
      throw Mark.moved();
    }
  }

  private boolean isOwn(@Nullable String token) {
    String last = own;
    return token == null
        || token.matches(TOKEN)
            && (isNew || last != null && (token.equals(last) || count(token) < count(last)));
  }

  private static @Nullable String read(Server server) {
    try {
      return server.writer().orElse(null);
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      return "unreadable";
    }
  }

  private static long count(String token) {
    return Long.parseLong(token.substring(0, token.indexOf('.')));
  }

  private List<String> files() {
    return disk.list().stream().filter(name -> name.matches(PREFIX + TOKEN)).toList();
  }

  private void note(String token) {
    List<String> earlier = files();
    if (!earlier.contains(PREFIX + token)) {
      try (Disk.Output file = disk.create(PREFIX + token)) {
        file.sync();
      }
    }
    disk.sync();
    own = token;
    isNew = false;
    earlier.stream().filter(name -> !name.equals(PREFIX + token)).forEach(disk::delete);
  }
}
