package io.isochron.engine.server;

import io.isochron.core.disk.Disk;
import io.isochron.engine.CopyId;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which namespace in the server is a data folder's, and whether the folder is where it was. A copy
 * of a cluster has the original's id, claims and URL, so nothing else tells the two apart.
 *
 * <p>A node's place is its data folder together with its folder of secrets. Either may be replaced,
 * as when a disk is. If both have been, this is a copy. Both facts are kept as the names of empty
 * files, which no damaged byte can change.
 *
 * @param foreign the file that shows this folder to be a copy; null if it is none
 */
record Home(String namespace, @Nullable String foreign) {
  private static final Logger LOG = LoggerFactory.getLogger(Home.class);
  private static final Pattern NAMESPACE = Pattern.compile("namespace\\.(isochron_[a-z0-9_]+)");
  private static final Pattern PLACE = Pattern.compile("home\\.([0-9a-f]+)\\.([0-9a-f]+)");

  /** Looks at a folder and, unless it is a copy, records where it is now. */
  static Home settle(Disk disk, String node, long secretsFolder) {
    if (matching(disk, NAMESPACE).isEmpty()
        && new Claims(disk).copies().stream().map(CopyId::toString).anyMatch(disk::looksCopied)) {
      // Format 1 recorded no place, so this one is known only to have been somewhere else.
      record(disk, "home.0.0");
      disk.sync();
    }
    String namespace = namespace(disk, node, secretsFolder);
    record(disk, "namespace." + namespace);
    disk.sync();
    String data = Long.toHexString(disk.identity());
    String secrets = Long.toHexString(secretsFolder);
    List<Matcher> places = matching(disk, PLACE);
    if (!places.isEmpty()
        && places.stream()
            .noneMatch(it -> it.group(1).equals(data) || it.group(2).equals(secrets))) {
      return new Home(namespace, disk.describe(places.getFirst().group()));
    }
    String place = "home." + data + "." + secrets;
    record(disk, place);
    places.stream().map(Matcher::group).filter(it -> !it.equals(place)).forEach(disk::delete);
    disk.sync();
    return new Home(namespace, null);
  }

  /** Gives a folder a new namespace, since another has written in the one that it had. */
  static String leave(Disk disk, String node, long random) {
    List<Matcher> earlier = matching(disk, NAMESPACE);
    String namespace = ServerEngine.namespace(disk.clusterId(), node, "#" + random);
    record(disk, "namespace." + namespace);
    earlier.forEach(it -> disk.delete(it.group()));
    disk.sync();
    LOG.warn(
        "Another copy of this node's disk, or a later state of it, has written in {}, or that has lost its token. The node rebuilds its copies in {}; drop the old one once nothing needs it",
        earlier.stream().map(it -> it.group(1)).toList(),
        namespace);
    return namespace;
  }

  /**
   * An empty folder takes the namespace of its secrets. So it clears what its node had before it
   * was emptied, but in a copy of the cluster not what the original has.
   */
  private static String namespace(Disk disk, String node, long secretsFolder) {
    List<Matcher> recorded = matching(disk, NAMESPACE);
    if (!recorded.isEmpty()) {
      return recorded.getFirst().group(1);
    }
    boolean isOfFormatOne = !new Claims(disk).copies().isEmpty();
    return ServerEngine.namespace(disk.clusterId(), node, isOfFormatOne ? "" : "/" + secretsFolder);
  }

  private static List<Matcher> matching(Disk disk, Pattern name) {
    return disk.list().stream().map(name::matcher).filter(Matcher::matches).toList();
  }

  private static void record(Disk disk, String name) {
    if (!disk.list().contains(name)) {
      try (Disk.Output file = disk.create(name)) {
        file.sync();
      }
    }
  }
}
